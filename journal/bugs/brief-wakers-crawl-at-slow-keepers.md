# Brief wakers crawl at very slow keepers (open)

- **Found by** a model acting as tester, as seeds 134400046, 134400082 and 134400153 of `--size 3 --brief` at 0fe3b940.
- **How it shows** (simulated). The keepers have every message, and uplinks of under 0.1 Mbit/s. Some phones still lack hundreds after 40 minutes.
- **Causes.** Each wake gets 10 to 17 KB. In all three seeds those were mostly bytes that the phone had, since a read from a mirror stored no position. That alone explains 134400046, and with [a rewind to the start](trimming-reader-rewinds-to-the-start.md) it explains 134400082.
  With both changed, a phone of 134400153 still went down a side branch by about one message a wake. Its reads for the whole branch mostly brought nothing before the wake ended. We did not find out why it did not link instead.
- **Test.** `TestASeedInWhichBriefWakersCrawlAtVerySlowKeepers`, expected to fail.

## Why they did not link

A phone found a trickle out only after a read had stalled and a request for helpers had been answered, which takes over 2.5 s in a tunnel. Most wakes ended first, with no byte of a stream.
Now a wake that ends so stores the same finding, and the next one links at once. `TestWakesThatAreTooShortToFindATrickleOutLeadToLinks` failed before.
A phone that is killed, and not put to sleep, stores nothing. The cost is a wake with links after one that happened to end just before its first bytes.

We also tried having an overloaded keeper serve its latest reader first, since the others have probably gone to sleep. That is [the patch](brief-wakers-crawl-at-slow-keepers.patch), and it is not kept.

| Deliveries lost (simulated, one run each) | Before | With the stored finding | Latest reader first |
| --- | --- | --- | --- |
| 134400153 | 2,421 | 0 | 3 |
| 204000265 of `--helpers --brief --tunnels` | 13 | 6, and 0 on later builds | 17 |
| 133400179 | 1,025 | 585 | 986 |
| 133400306 | 128 | 124 | 126 |
| 133400533 | 133 | 95 | 220 |
| 133400536 | 0 | 0 | 94 |

These figures swing widely with any change of timing, so the seeds stay expected failures. Of 100 fresh seeds with `--helpers --brief`, the same one failed with and without the change. Of 200 with `--brief --tunnels`, none did.

What is left is a backlog that one keeper cannot send in the wakes that there are. In seed 930195 each wake of 2 s gets all of its keeper's 41 KB a second, and the phone lacks over 5 MB.
