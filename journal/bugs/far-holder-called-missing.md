# A message was called missing, and never came, though a connected member held it

- **Found by** models acting as testers. [The first fix](holder-out-of-reach.md) only reported it, and the manual of bd7c819 listed it as a limit.
- **How it showed** (simulated). Members reach only the next in a line. The first keeps everything, and those in between trim. The last reported missing what it had slept through.
- **Cause.** Only a link to the holder could bring a message, and a link passes through one neighbour at most.
- **Fix.** After five dials in vain, and if some member has trimmed or skipped the message, the searcher asks the neighbour from which the claim came. A member that has been in that search for 6 s passes the request on,
  checks the bundle, and hands it back without logging it. It sends that asker's lower requests the same way, so that the ancestors need no search each. That was the reason for which we had not built it.
- **Test.** `TestHistoryComesFromAHolderToWhichNoLinkCanBeMade`, seen to fail before. 300 messages take 93 to 185 s across two to four members.
- **A second fix.** At first it remembered only each bundle's parents. A model acting as tester got one packed message a second so. Its case, `catch_up/fast_through_intermediate_member`, now gets 1,501 in 12 s (real). We found no story that fails like it.
- **Cost.** No new frame. A member on the way holds up to 32 bundles. One bundle moves in each round trip of the whole way. A member of an earlier release does not pass requests on, and the report then comes as before.
