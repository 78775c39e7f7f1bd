# A stream stalled when the round trip rose (fixed in part)

- **Found by** a model acting as tester. c127f9f has it too.
- **How it showed.** Six members wrote 80 messages a second, and the round trip went from 20 to 400 ms with 15% loss. Messages waited up to 17 s, and some sends were refused (real). Nothing was lost.
- **First cause, fixed.** The brake's least round trip rose by a 64th at each move. So the stream counted as late for minutes, and stayed at its least rate. A round trip that outlasts so deep a cut is now taken for the network's.
- **Second cause, open.** If loss rises at the same moment, a node's pacer takes the longer route for a queue, and stays near 12 KB/s. A carrier with such an uplink stalls the stream until it makes way (simulated). Ignoring a steady delay at the least rate might cure it, but would also let a node push others out of a shared queue. That was not tried.
- **Tests.** `TestAStreamGoesOnWhenEveryRoundTripGrowsTwentyfold` has the first cause. The case `slower_line_stalls_stream` has both: with this fix alone, three runs on a crowded machine refused no send, and still failed with waits of 12 to 15 s. Three later ones at low load passed, with 5 to 8 s.
- **Cost.** In a long jam the brake lets go sooner.
