# One host with no key filled an introducer's table for an hour

**Found by** a tester, who looked for the tunnel server's fault at the other public ports.

**What happened.** One host registered a million made-up members from 130 ports, in 24 s. Two new members behind home routers then never met.

**The cause.** The table's share was for an address and port, and a full table lists no newcomer.

**The fix.** An IPv4 address or a /64 may have only as many members as there are free places. So one takes half of the table at most, and nobody is evicted. Twenty networks, one after another, can still fill it: no rule by address stops a client that has many.

**Tests.** `TestOneAddressLeavesRoomInTheTableForOthers`, and `cases/connectivity/one_address_does_not_fill_an_introducer.py`.
