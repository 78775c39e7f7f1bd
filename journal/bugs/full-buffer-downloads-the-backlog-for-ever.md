# A phone behind a gap downloaded its backlog again and again

- **Found by** a model acting as tester. 0fe3b940 has it too.
- **How it showed.** Keepers held 28 MB, all of which followed history that they had trimmed. A sleeper got 462 MB in a minute, and went on at 3 to 4 MB a second after it had reported the gap. Every newcomer got over 400 MB (real).
- **Cause.** A member parks at most 16 MiB, and drops the highest bundles. The keepers' heads were among those, so each look wanted them again, and each read sent all that was not parked.
- **Fix.** The buffer notes the heights of the keepers' bundles that it has dropped. Until something that filled it is delivered, or it has room again, a read goes on from the last position and wants none of those heights. New messages that wait for nothing still come that way.
- **A second loop.** With only that, runs took 37 to 451 MB. The member had linked to its keepers for the search, and fetched the same bundles from their heads down. Each pushed out a lower one, which then was a gap. So no fetch asks for those heights either, unless they are near the top of the log.
- **A third loop.** A node's channels share 32 MiB. Once each had dropped some bundles, their sum was under that, so each seemed to have room again. A full buffer now asks for more than it has. A newcomer to 20 channels of 2.5 MB got 1,370 MB before any fix, 463 MB without this part, and 83 MB with it (real, one run each).
- **Not chosen.** A floor in the request would have been simpler. But the messages of other members that wait at the same gap are low, and would have been left out.
- **Figures** (real, one run each). The sleeper gets 45 MB, and then next to nothing. A newcomer gets 52 MB, and a sleeper that gives the gap up 53 MB.
- **Tests.** `TestABacklogThatCannotBeParkedIsNotDownloadedAgainAndAgain` fails without the first part, with 207 MB against 33. Only the case `gaps/sleeper_past_retention_downloads_backlog_once` shows the second. `TestChannelsThatShareAFullBudgetStayFull` fails without the third.
- **Left.** The backlog is read to its end once, for the sake of messages that do not wait, and again after each start of the process.
