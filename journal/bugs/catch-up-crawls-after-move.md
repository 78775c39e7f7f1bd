# A catch-up crawled for good once its path had grown longer

- **Found by** a model acting as tester, at a80de10, on real nodes with delay. Case `catch_up/fast_after_address_change`.
- **Cause.** A history window follows the delay above the least that it has seen, and never forgot that least. A longer route passed for a queue, so the window stayed at two pieces for the life of the link.
- **The kind** is wider than the case: no address need change, and 80 ms more is enough.

Messages fetched in 20 s at 4 Mbit/s with loss, 25 s after the change (simulated, four seeds):

| The round trip | Before | With the link's least round trip as a floor |
| --- | --- | --- |
| is 300 ms from the start | 27,750-36,105 | 32,325-37,110 |
| grows from 40 to 300 ms | 750-840 | 32,445-34,965 |
| is 120 ms from the start | 34,995-42,180 | 37,170-40,785 |
| grows from 40 to 120 ms | 6,585-7,380 | 35,160-37,845 |

- **A plain floor lost.** The link's least round trip is forgotten every 10 to 20 s, so a window's own queue enters it. On a 1 Mbit/s line with no loss the round trip then stood at 127-166 ms after four minutes, against 102-119. Through a short queue, 1.57 times the history was sent at the ninth decile of 40 seeds, against 1.51.
- **Fix.** The base moves up only when the link's least round trip exceeds it by more than the 50 ms that the window aims at. The short queue's figures are then those of before. Paths that grow by 40, 60, 80 and 260 ms all keep 0.88 or more of the speed of one that began so (three seeds each).
- **Test.** `TestCatchUpKeepsItsSpeedWhenThePathGrowsLonger`.

## A second cause, which medians hid

The case then failed one real run in eight, though every simulated median was good. While the longer path held the window at its least, a cut for loss could set the limit that low too. That limit grew by 2% for each 48 packets, which at two pieces a round trip is once in seven seconds. [Slowing it from 5%](../tests-fitted-to-seeds.md) had made that worse.

| Change | Fewest messages in 10 s, of 64 seeds (median 16,900) | 100 KB on 32 kbit/s, median of 200 seeds |
| --- | --- | --- |
| None | 1,815, 2,385, 2,520 | 96.0 s |
| A new base clears the limit | 1,815, 8,565, 8,700 | 96.0 s |
| The limit grows by at least a piece | 735, 795, 3,960 | 98.6 s |
| Both | 6,345, 8,565, 12,810 | 98.6 s |
| Both, growing so only while no queue shows | The same | 98.6 s |
| **A new base clears the limit, and the next 150 KB are not judged for loss** | 8,565, 12,195, 12,735 | 96.0 s |

All are simulated. We took "both" at first, and the slow line's test failed. On 128 fresh seeds the last row's least is 11,685. `TestCatchUpAlwaysOutrunsThePeakAfterThePathHasGrown`.
