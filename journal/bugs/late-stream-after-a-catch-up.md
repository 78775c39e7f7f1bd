# A phone got the first seconds of the stream late after each catch-up

**Who found it.** A tester, which was a model, and the figures of the last release. All of it is simulated.

**How it showed.** `peak-asleep-three.toml` had a p99 wait of 790 to 900 ms. Over half of the late deliveries were at phones that had caught up less than 6 s before.

**Cause.** Such a phone followed a helper for 5 s, and so inherited that helper's delay. It then asked a keeper, was turned away, and only then began to link, which takes 2 s more.
Meanwhile the keepers admitted followers up to the point where their queues added another 0.2 s.

**Fix.** If the guide says that the fleet has no room, a phone links about 3 s before its backlog ends, and parks the mesh's stream (`feed/rpc/overflow.go`). One that is to follow a keeper reads its last slice from that keeper.
A busy keeper counts a read that lacks under 2 s of the stream as short.

**Cost.** The phone gets those 3 s twice. [Sharing a full fleet](../sharing-a-full-fleet.md) has the figures.

**Tests.** `TestAPhoneThatTheFleetHasNoRoomForLinksBeforeItsBacklogEnds`, and those in `feed/nearend_test.go`.
