# A phone showed a neighbour and `synced`, and got no messages

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** Five phones behind symmetric NAT with mappings of 11 s, one always-on member, six quiet channels, no fault: up to 16 of 30 deliveries were wanting after two minutes. An outage of 15 s did the same, for over 28 minutes (real).
- **Cause.** The always-on member had put its links to the phone to sleep, and the phone believed in them. Whatever it heard on one link counted for all. It did check one link a round, but with under three neighbours the loop ended where it began, so it was always the same.
- **Fix.** The turn moves on. That alone would take a round for each channel, so the two ends also compare (`mesh/agree.go`). A keep-alive names a link, and is answered if that one is dormant. A nod carries a sum over all links between the two nodes. A sum that differs, or a link that the other end revives or replaces, has them all checked.
- **What the first plan missed.** Checks to one node waited for each other, one every 300 ms. They no longer wait for a node that has just been heard.
  And while neighbours keep vanishing, only silent nodes were checked, so no nod came from one with a lively link. Now every fourth round takes turns then too.
- **Tests.** `TestLinksThatOnlyOneEndHasAreMendedWithinARound`, `TestAKeepAliveMendsALinkThatTheOtherEndDropped`, `TestALinkThatOnlyOneEndHasIsMendedThoughAnotherToThatNodeIsLively`; cases `connectivity/short_nat_timeout_mutes_no_channel`, `connectivity/every_channel_notices_lost_neighbour`.
- **Cost.** Three more bytes in a keep-alive, and two in a nod. Public members and relayed links send no keep-alives, so there the fault is found when a link to that node has its turn.
