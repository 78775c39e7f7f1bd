# A reader on a thin downlink fell over 10 s behind

- **Found by** the case `thin_reader_falls_behind`, which a model acting as tester wrote.
- **How it showed.** With a downlink of three times the stream, its worst wait was over 10 s in 4 of 14 runs at c127f9f (real), and later in 4 of 5.

## The causes

A stream's first second floods such a line, so the reader falls behind. It should then leave the stream and fetch. Counting the bytes that were sent to it, by kind of frame, showed two things that kept it from catching up.

| Cause | Fix |
| --- | --- |
| The crew is chosen by uplink and round trip. As a standby the reader was sent every message a second time, which took 40% of its line. | A member that has left the stream is not fit for the crew. Its orders said so already. |
| Each bundle that it fetched seconds late and delivered at once counted as a sign that the stream flowed. So it never left the stream, whose parity had grown with the loss of its full queue. | Only a bundle that it heard of within the last 0.6 s counts |

| Runs of 48 with a wait over 10 s, on 0.24 and 0.28 Mbit/s (simulated) | Runs | Worst |
| --- | --- | --- |
| With the first fix | 5 | 15.7 s |
| With the second | 4 | 25.3 s |
| With both | 0 | 5.8 s |

- **Tests.** `TestThinReaderOnAFastNetworkIsNeverFarBehind` fails without either fix. `TestMemberThatTheStreamHasOutrunLeavesTheCrew` has the first. In the case, the worst wait was 4.9 to 5.8 s in four runs (real).
- **Cost.** A member that trails the stream leaves it sooner, and then stays about 2 s behind for as long as it fetches. A channel of three may be without a reserve meanwhile.
- **What failed.** Leaving the loss of a full downlink out of the loss that parity goes by raised the median wait. So did not fetching what receipt queries name while far behind, from 5 to 9 s. Leaving the stream also with a short queue of wants changed nothing.
  The older story passed all along: its network is a phone's, where bundles are larger, and it takes the median of three seeds.

## Earlier

Three unreleased changes for speed had each cost such a reader a little, and were taken back: beats 8 ms apart, three more cites in every bundle under a round trip of 20 ms, and asking sooner after each answer on a jammed link.
That took the mean of the worst lag from 6.3 to 4.7 s, against 4.2 s at c127f9f (48 seeds at 0.2 Mbit/s, simulated), and left the fault itself. On a fast network a standby covers for a dead carrier about 40 ms later for it.
The tests are `TestBeatsStayApartOnAFastNetwork`, `TestBundleCitesNoneOfItsStreamInVainOnAFastNetwork` and `TestAnswersOnAJammedLinkHardlyShortenTheWaitBeforeARequest`.
