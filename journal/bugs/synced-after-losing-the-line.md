# A member of a busy mesh said `Synced` long after it had lost its line

- **Found by** a tester, which was a model, as a lead.
- **How it showed** (simulated). At 40 messages a second, a member that was cut off went on saying `Synced` for 5 to 9 s among 12 members, and 13 to 29 s among 30. The promise is that it is false while the member reaches nobody.
- **Cause.** The status waited for the last link to end. A reader sends little, and a quiet link may be silent for over half a minute.
- **Fix.** When a busy channel has been silent for 1.5 s, the member pings three neighbours every 500 ms until one answers. A second without an answer ends `Synced`. That now takes 2.6 to 3.0 s.
  A roll call would have done too, but it ends the links that miss it, and so would slow the return from a short outage.
- **Tests.** `TestAMemberOfABusyChannelThatLosesItsLineIsSoonNotSynced`, which failed before, and `TestMembersStaySyncedWhenTheirBusyChannelFallsSilent`.
- **Cost.** Three pings from each member when a stream ends. A quiet channel with no keepers still takes up to a minute to notice a lost line.
