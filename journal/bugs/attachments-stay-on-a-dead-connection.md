# After a change of network, no attachment moved for up to 15 minutes

**Found by** two testers, with nginx and HTTP/2.

**What happened.** A phone left its Wi-Fi. Texts came at once, but each photo waited on a connection from the old address. Over HTTP/1.1 that took two minutes.

**The cause.** A stalled try cancelled only its own stream, so the dead connection stayed in the pool until the kernel gave it up.

**The fix.** After 2 s of silence a request asks the routing table from which address it would now reach its peer. If that is another one, it closes its connection and the idle ones, and tries again. It also turns on short TCP keep-alives, which a new router's NAT turns into a reset. A stall of a minute closes the connection too.
Tries that fail because the machine has no network do not count for up to a minute, since a change of network often has a gap.

A short timeout, such as HTTP/2 pings of 10 s, was rejected on paper. It cannot tell a dead spot from a move, so on a thin line each dead spot would restart a part that takes two minutes.

**Cost.** A call on a machine with no network fails after a minute, where it failed after 1.4 s.

**Tests.** `TestARequestLeavesAConnectionOnANetworkThatTheMachineHasLeft`, `TestARequestWaitsForANetworkButNotForEver`, and `cases/attachments/photos_come_after_a_change_of_network.py`.
