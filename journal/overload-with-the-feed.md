# What does overload do, now that there is a feed?

[The feed](feed.md) made a member that is behind cheap. This file is about what else it took for overload not to feed itself, and where that still fails.

All real runs had one kept channel, nine phones in ten asleep, 10 to 20% loss, signature checks shared by the phones, and disks in memory. Goodput is in thousands of deliveries a second.
Unless a row says otherwise, it is one run on a machine that did other work, whose speed varied about twofold. A private build counted packets by kind, and why each phone linked.

## With keepers on cores of their own

The phones shared three cores, as in the measurements that led to the feed. Those had 56 to 76 at best, and 35 to 43 with 720 phones.

| Phones, messages a second | Offered | Goodput | Drain |
| --- | --- | --- | --- |
| 720, 300 | 216 | 188 to 201, once the phones had left the stream | Under 10 s |
| 1,440, 400 | 576 | 129 to 172 | Not waited for |

The second row was bistable. One run of a later build had 30, because a tenth of the visitors linked in every 5 s. After the changes below that keep visitors out of the mesh, a run beside a full test suite had 113 to 120.

## With keepers that share the phones' process

This is harsher, since a keeper gets no more of the processors than a phone does. `bench/cmd/goodput`, 480 phones on four cores of an idle machine, 20 s of load, 45 s to settle, three alternating runs of each build.
The feed's build is from **before** the last table of this file.

| Offered | aa13b6f9 | Its confirmation p99 | The feed | Its confirmation p99 |
| --- | --- | --- | --- | --- |
| 48 | 17, 26, 40 | 5.6 to 29 s | 41, 41, 41 | 0.6 s |
| 73 | 28, 43, 27 | 19 to 32 s | 68, 68, 67 | 0.7 to 1.4 s |
| 83 to 98 | 17, 29, 31 | 33 s or more | 52, 91, 21 | 1.2 s in the good run |
| 118 to 138 | 16, 40, 35 | 45 s or more | 22, 58, 15 | Did not settle |
| 175 | 18, 23, 30 | Did not settle | 15, 18, 10 | Did not settle |
| 560 | 12, 24, 21 | Did not settle | 9, 13, 8 | Did not settle |

So the feed doubled the capacity, and past it collapsed **further** than the old code. The cause was a wave of links:

1. A late keeper packs fewer, larger bundles. A channel counted as busy only at four commits a second, so it stopped counting as busy.
2. The phones themselves did not lag, so nothing held them back. Their sessions stalled, they took the keepers for dead, and 150 to 300 of 480 linked within 5 s.
3. The mesh then took the keepers' CPU. Its searches summoned the remaining visitors.

| Change, each on top of the last (480 phones, 600 messages a second, four cores) | Goodput in the load's second half | Links in the worst 5 s |
| --- | --- | --- |
| A keeper that is the carrier is the only packer, packers allow for their own lag, and a reader of packed bundles moves its position back before it asks for a walk | 25 to 29 | 226 |
| A crowd's visitors wait 15 s for silent keepers. A walk counts what is lacking, and no longer scans for it. | 23 to 26 | 309. Visitors did not know that they were in a crowd. |
| Many deposits make a channel busy by themselves | 16 to 19 | 337 |
| The stored size of the channel counts as a crowd, and a keeper that packs does not search | 72 | 51 |
| A keeper says that it lags after a second of waits over 40 ms | 55 to 74. **Not kept.** | 60 |
| **A phone takes its own overdue deposit for the keepers' lag,** and does not link to tell others of the fleet | **115 to 126** | 8 |

We did not take each row out again. One part of the first was: leaving all packing to a keeper that is the carrier. It had shown no gain when it was added, and the simulated jam of 30 members below
settled in 68 to 96 s with it, and in 58 to 61 s without (three seeds, with keepers charged for CPU). Without it the real run of this table gave 83 to 111, and more
messages were packed twice (one run). So it may be worth having in another form: the first live seat as the carrier.

### After those changes

The same benchmark, with both builds side by side on one idle machine of 32 cores, twice. All 32 were busy, so each was slower than in the single runs above.

| Offered | aa13b6f9 | The feed |
| --- | --- | --- |
| 67 | 23, 18 | Not run |
| 92 | Not run | 30, 38 |
| 120 to 135 | 15, 25 | 28, 39 |
| 190 | Not run | 24, 37 |
| 250 | Not run | 22, 33 |
| 430 to 470 | 16, 13 | 18, 23 |

The feed no longer falls under the old code, and is 1.2 to 1.9 times above it. But that is half or less of the 68 that it carried below its capacity, none of its runs settled within 42 s, and at 92 offered it did not hold
what its best earlier run had. So with keepers that share the phones' process, overload still costs goodput. The target is 90% of the best, and is missed.

### Walks took the keepers' time

`crowd_stays_jammed` still confirmed only 20 messages a second once its cores were back. In a smaller copy of it, walks over packed bundles were over half of the keepers' engines' time: each loads, parses and restores
every bundle, and a step ran each millisecond. Now one walk goes on every 10 ms, and a reader asks for one only if moving its position back has led to a lower gap. The case then confirmed everything, and delivered
5.3 of about 6.1 million in the 180 s allowed, against 0.9 million before. That is still a failure. It ran once, on five cores where it asks for twelve, beside a full test suite.

## Keeping the links did not work in a jam

The plan was that no member ever leaves the mesh. Two simulated stories decided otherwise. In one, 30 members share a network that passes half of what the stream needs, and the bound is 70 s to settle. In the other, 130
members and their keepers share one slow processor, and a keeper must have logged 500 messages 40 s after the load.

| A strained member | Settles after | Logged |
| --- | --- | --- |
| Keeps its links, and asks its neighbours for no history | 96 s | 38 |
| Also waits for silent keepers | | 46 |
| Also takes and relays no bundles ([patch](patches/quiet-links.patch)) | Over 80 s | 58 |
| Also unlinks if its keepers are silent, and ends its searches | Over 80 s | 199 and 489 |
| Unlinks after 2 s of strain, and gives silent keepers 20 s | 53 and 66 s | 110 to 202 |
| The same, with a minute | 64 s | 703 to 1,482 |
| **The same, and the strain lasts until it has caught up** | **53 to 63 s** | **798 and 2,430** |

Whatever was silenced, something else took its place. Lone messages gave way to searches, which stand for their whole life and are repeated on every link until it answers, and then to summaries and receipts' queries.
A member that is only behind does keep its links.

## Other wrong guesses

- **A follower's lag is not its own.** Counting 2 s of it as strain kept the followers of a saturated keeper on that keeper, and so kept it saturated. Four phones linked in 10 s where the old code had 90 (simulated, 600 phones). Now only slow verification counts.
- **A follower is behind for a moment with each bundle.** Counting that kept every visitor of a lively channel out of the mesh for good.
- **Admitting readers down to 64 KB/s each** gives nobody more than the channel grows by. At 512 KB/s the deliveries were 0 to 10% higher (simulated, one seed).

## What is left

- Under overload a cell carried 400 to 800 new bytes of its 1,060 (real). We did not find out how much of the rest is parity, and how much is repeated in vain.
- With scarce keepers, 600 simulated phones got about 158,000 deliveries in 10 s, against 170,000 with the old code. The likely cause is one helper at a time.
- A reader parses up to four bundles to find its own messages, and restores them if they are abridged. That was 2% of the phones' CPU.
