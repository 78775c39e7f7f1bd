# A leaver handed its log to a keeper that a sleeper could not find

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The only public member attached a fleet and left while Bob slept behind NAT. It deleted its copy at once. Bob knew no other address, and got nothing (real, 4 of 4 runs).
- **Cause.** Any member that stays was an heir, whether or not the others could find it.
- **Fix.** The roll notes who is known to have the fleet's list. A keeper is an heir only once all on the roll are. A leaver asks the keepers about members that it has not met since. An introducer excuses nothing, since it may be down or unknown to the sleeper.
- **Tests.** `TestAKeeperIsNoSuccessorWhileAMemberHasNotHeardOfIt` fails without the fix. `TestAKeeperIsASuccessorOnceAllHaveHeardOfIt` guards the other side. `leaving/history_outlasts_handover_to_keeper` passes (real).
- **Cost.** If a member vanished before the fleet came, a leaver needs a phone as its heir, as it does with no fleet. There is one new call, which keepers of bd7c819 refuse.
