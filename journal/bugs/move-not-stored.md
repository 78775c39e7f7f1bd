# A neighbour's new address was not stored

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** Two members with no introducer each got a new address, and their link followed. After both were killed, they never met again (real).
- **Cause.** Neighbours were stored only when a link came or went.
- **Fix.** The mesh tells the engine when a neighbour's address or reach changes, unless it is behind a symmetric NAT, where nobody can dial it.
- **Tests.** `TestTwoThatHaveBothMovedMeetAfterBothAreKilled`; case `connectivity/moved_addresses_are_remembered`.
- **Cost.** One small write for each shared channel, at most every 30 s.
