# A sleep during the search for a lost message cuts a later search short (open)

- **Found by** a model reading the code. It was shown only in the simulator.
- **How it shows.** A phone with a byte limit searches for a message that never spread and lies under its neighbours' floors. It sleeps for a minute during that search, and the message stays missing. An hour later it returns from an absence, and gives up 904 of 2,000 messages although their keeper is back after 15 s. The gap is reported.
  With no sleep it gets them all. A sleep had that effect at each of seven points, from 10 to 34 s into the search. A restart did not, since the message was then no longer missing.
- **Cause,** from the code. [The earlier fix](bug-old-missing-shortens-search.md) clears the time spent at trimmed gaps only after a search that was not shortened, and one that resumes after a sleep is. The next loss of touch then sets `outrunUntil`, which `notOutrun` does not clear either. Being synced would, but a member with a missing message never is.
- **State.** No fix has been tried.
- **Test.** `TestInterruptedSearchForALostMessageShortensNoLaterOne`, which is expected to fail.
