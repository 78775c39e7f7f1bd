# Brief wakers crawl at very slow keepers (open)

- **Found by** a model acting as tester, as seeds 134400046, 134400082 and 134400153 of `--size 3 --brief` at 0fe3b940.
- **How it shows** (simulated). The keepers have every message, and uplinks of under 0.1 Mbit/s. Some phones still lack hundreds after 40 minutes.
- **Causes.** Each wake gets 10 to 17 KB. In all three seeds those were mostly bytes that the phone had, since a read from a mirror stored no position. That alone explains 134400046, and with [a rewind to the start](trimming-reader-rewinds-to-the-start.md) it explains 134400082.
  With both changed, a phone of 134400153 still went down a side branch by about one message a wake. Its reads for the whole branch mostly brought nothing before the wake ended. We did not find out why it did not link instead.
- **Test.** `TestASeedInWhichBriefWakersCrawlAtVerySlowKeepers`, expected to fail.
