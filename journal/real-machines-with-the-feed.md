# The feed on real machines

[The last run of 400,000 phones](real-machines-with-keepers.md) jammed, because serving a phone that was behind cost too much. Phones now read [a feed](feed.md),
and keepers have [a front for each core](keeper-fronts.md). This file has the runs on many machines since then.

## The questions

One machine of 32 cores holds about 6,000 real phones of `kestrel-long.toml`. That gives three keepers a ninth of their load, and nothing passes a real network. Two questions are left.

1. **Does a seventh of the network hold through five minutes of peak?** That is 57,000 phones on three keepers, which gives each keeper as many phones as in the whole.
   The machines also lose power, are paused and are cut off, and a keeper loses its disk. Before the feed a seventh held for one minute, with a p99 of 1.5 s in the busy channel.
2. **What limits the whole?** The run of 400,000 can be paid for about once. The seventh has to tell how many phones a machine holds now, how long the joins take, and how much a keeper's machine
   can send, since that sets the number of keepers.

The smallest cluster that answers both has 32 machines of 8 cores for the phones, and three for the keepers.
