# A sleep during the search for a lost message cut a later search short

- **Found by** a model reading the code. It was shown only in the simulator.
- **How it showed.** A phone with a byte limit searches for a message that never spread and lies under its neighbours' floors. It sleeps for a minute during that search, and the message stays missing. An hour later it returned from an absence, and gave up 904 of 2,000 messages although their keeper was back after 15 s. The gap was reported.
  With no sleep it got them all. A sleep had that effect at each of seven points, from 10 to 34 s into the search. A restart did not, since the message was then no longer missing.
- **Cause.** The time spent at trimmed gaps adds up, so that a member that trimming outruns waits only once. But any ID under a neighbour's floor counted as trimmed, and nothing tied the sum to the history that it was spent on. [The earlier fix](old-missing-shortens-search.md) cleared it only after a search that was not shortened, and one that resumes after a sleep is. Being synced clears it too, but a member with a missing message never is.
- **The same mistake elsewhere.** Time spent at history that then came stayed in the sum as well. A later gap was given up after 13 s.
- **Fix.** Time counts only while the neighbours' answers say that the ID was trimmed, by the rule that lets settings give it up. The sum is stored with the last such ID, and ends when that is given up, comes, or proves never to have spread.
- **Rejected.** Clearing the sum at every search that ends with a message that never spread: the repeats for an old one would starve a phone with short stays. And counting only gaps above the log's top: two such phones that talk to each other stay above every floor.
- **Tests.** `TestInterruptedSearchForALostMessageShortensNoLaterOne` and `TestWaitForHistoryThatHasComeShortensNoLaterSearch` fail without the fix.
- **Cost.** One field in the settings. Without it, a stored sum lasts as it did before.
