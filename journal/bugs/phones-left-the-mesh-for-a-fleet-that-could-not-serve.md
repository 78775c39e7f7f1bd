# Phones left a working mesh for a fleet that could not serve yet

- **Found by** a tester, which was a model, in `scenarios/peak-asleep-outage.toml`. When the keepers returned, the slowest 1% waited 15 to 25 s, though the mesh had been delivering in 0.5 s.
- **Cause.** Three things, each of which stalled the channel by itself.
  - Phones stopped repairing, or gave up their links, as soon as a keeper answered.
  - Every phone had a look left from the outage, and read from the seats, whose uplinks were then full.
  - The seats packed deposits 300 heights under the stream, and one became the carrier while it was that far behind.
- **Fix.** A phone keeps its mesh until the feed delivers, and leaves old looks to it. A seat that trails a phone's stream is left out of the crew, and just after a restart does not pack. See [the design](../the-fleet-dies-and-returns.md).
- **Tests.** `TestMembersKeepTheMeshUntilAFleetThatHasReturnedDelivers`, `TestALookFromAnOutageIsLeftToTheMeshForAWhile` and `TestSeatsThatReturnPackNothingFarUnderTheStream`. Each failed with its rule taken out.
- **Cost.** A phone that returns to the feed gets the stream twice for a second or more. A message that is deposited just after a restart waits until the seat has caught up, which took 2 to 3 s after an outage of 30 s (simulated).
