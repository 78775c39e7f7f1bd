# A busy channel waited 15 s for keepers that were paused

- **Found by** CI.
- **How it showed.** The median wait was 10 s while all three keepers were paused (simulated).
- **Cause.** Overloaded keepers had looked dead, so visitors excused any silence for 15 s, and for a minute under strain.
- **Fix.** Keepers that acknowledge no packets count as dead, unless the phone itself is very late. [The journal](../overload-with-the-feed.md#slow-or-dead) has the options.
- **Tests.** `TestSleepersWhoseKeepersStallLeaveTheirMessagesToANewCrew`, seen to fail.
