# What does overload do, now that there is a feed?

[The feed](feed.md) made a member that is behind cheap. This file is about what else it took for overload not to feed itself, and where that still fails.
It has two parts. The first tried to cure the collapse by holding phones back. [The second](#the-causes-of-the-collapse) found its causes, and has the present figures.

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

## The causes of the collapse

After all of the above, goodput past capacity was still half of the best or less, and half of the bytes were wasted. We first guessed at spurious repeats in the transfer, and at parity. Both guesses were wrong.
A private build counted bytes by their fate, with 480 phones and three keepers in one process on four cores, and 600 messages a second for 20 s. Of 36 MB/s that keepers sent for the first time,
3 were repeated, which is less than the line loses, and **15 were thrown away** because their read had been cancelled. And all three keepers were packing.

Each cause was a place where lateness was read as something else:

| Lateness of | Was taken for | So the node |
| --- | --- | --- |
| A keeper's answer | Loss. Only a segment's latest sending gave a round trip, so a server slower than the timeout was never measured again. | Sent eight packets for each call, and replaced 20 sessions a second |
| A phone's own reading | A keeper that sends a trickle | Cancelled a window of about 400 KB, and went to a helper |
| The carrier's bundle | A carrier that had failed | Packed the same deposits again at the first seat |
| A sibling's cells | A queue on the line | Shrank its window, and fell seconds behind the packer |
| A sibling's poll | Its death | Packed beside it |
| Everything, at a phone that got no packets | Dead keepers, since it measured its lag only on packets | Linked |

Two more were in the keeper's own loop. It yielded after each packet or step, and among hundreds of busy goroutines a yield takes 100 ms. And on the lab's sockets it read one packet for each run of up to 128 cells that it sent.
So its packets queued for up to 2 s in the shared process.

Each row below is one real run with the changes above it, on a machine that did other work. So a step of under about 20% shows nothing by itself, and the counts say more.

| Change | Goodput | Kept, p50, s | Thrown away, MB/s | Messages a second packed by later seats |
| --- | --- | --- | --- | --- |
| None | 31 | 7.1 | 6 to 15 | 130 to 280 |
| Measure a round trip from earlier sendings | 42 | 5.6 | 8 to 25 | 80 to 360 |
| A long yield earns several steps | 45 | 5.3 | 12 to 27 | 30 to 380 |
| Deposits never go to the crew, and later seats forward. A strained reader keeps its read. | 59, 69 | 4.0, 3.0 | 3 to 9 | 200 to 540 |
| A keeper's window has a floor, and a short silence of a late sibling does not count | 81 | 2.8 | 3 to 6 | 0 to 16 |
| The same on a later base that reads slices, with the phone's lag of the moment in place of its strain | 65 | 3.4 | 9 to 14 | 80 to 370 |
| A keeper reads the lab's packets in batches, and a phone's lateness is remembered for 10 s | 104 | 0.7 | 1 to 2 | 0 to 8 |
| Timers show lag too, and credit is granted at most once a millisecond (30 s of load) | 119 | 0.6 | 1 to 2 | 0 to 24 |

### One packer

| Option | Result |
| --- | --- |
| Hand deposits to the crew, and pack them at the first seat if they are not back in 0.5 s | The earlier design. A late carrier is not a dead one, so a deposit could have two packers, and the standby that covered was a third. |
| The carrier packs, if it is a keeper | Not built again. Keepers learn the roster over links, which fail first under load, so they would disagree on who packs. |
| **The first live seat packs, and the election prefers it as the carrier** | Chosen. The keepers already poll each other. Until the election has caught up there are two chains, but no message is in both. |

It has a price. A standby used to cover a dead carrier's deposits within about a round trip, and the next seat now takes 0.7 s or more. Deposits also no longer reach the packer by three ways.
A visitor's long page goes to one keeper, and waited there for 2 to 4 s until later seats forwarded such pages at once. Sending them to the first seat from the phone also worked, but not for a phone that has yet to hear that the channel is busy.

### Slow or dead

Visitors of a crowd gave silent keepers 15 s, and strained ones gave them a minute, because overloaded keepers looked dead. With the round trip measured, and the keeper's queue short, they no longer do.
In the story in which all keepers are paused for 15 s, the median wait was (simulated, one seed, bound 5 s):

| Rule | Median wait, s |
| --- | --- |
| 15 s, and a minute under strain | 9.9 |
| Silence of two keepers counts after 2 s, but an overdue deposit starts a strain meanwhile | 10.1 |
| It counts at once, but 2 s before the first contact | 5.1 |
| **The same, and strain is no reason to wait** | **2.9** |

That was too bold for `crowd_stays_jammed`, in which 900 phones and their keepers share two cores, and packets wait for seconds. Up to 57 phones a second linked, and their mesh delivered 5,000 to 25,000 a second after the cores were back.
The phones did not know that they were late, since nobody answered them. With late timers as a sign, and no links for silent keepers while the lag is over 0.5 s, under 5 a second linked during the load.
This wait ends by itself: if the keepers are really dead, the phone has nothing to do, and its lag goes.

The doubling of a strain was deleted too. After that case's backlog had gone, over nine members in ten still had no links, and the three jam stories pass without it.

### The result

`bench/cmd/goodput`, real: 480 phones and three keepers in one process on four cores, 20 s of load and 80 s to settle. The builds ran alternately, three times each, on a machine that did nothing else.
The six rates of one build ran side by side, each on its own cores. The new build is 019a0be2, which is from before mirrors. Offered loads are the new build's, and the old one's were up to 15% lower.

| Offered | aa13b6f9: goodput | Drain, s | Confirmation p99, s | New: goodput | Drain, s | Confirmation p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| 48 | 38, 39, 40 | 2 to 4 | 4.5 to 8.1 | 41, 41, 41 | 1 | 0.5 |
| 73 | 33, 50, 45 | 9 to 22 | 16 to 25 | 67, 67, 64 | 2, 3, 17 | 0.6 to 0.8 |
| 97 | 34, 43, 18 | 28 to 67 | 29 to 69 | 78, 69, 74 | 18 to 29 | 1.1 to 1.3 |
| 139 | 13, 50, 35 | 37 to 80 | 37 to 77 | 91, 83, 82 | 23 to 29 | 1.4 to 1.6 |
| 201 | 17, 28, 27 | 80, and twice never | 82 or more | 93, 92, 75 | 36 to 46 | 1.5 to 2.1 |
| 315 | 22, 23, 37 | Never | Never | 82, 74, 79 | 52 to 56 | 3.1 to 4.0 |

The new build kept every promise in all 18 runs, and its `wasted_share` was 0.15 to 0.27.

| Target | Result |
| --- | --- |
| Three times the best goodput | **Missed:** 2.5, 1.9 and 1.8 times |
| 90% of the best at three times the capacity | **Met in one run of three:** 89%, 81% and 97%, at 3.5 times |
| A drain within 1.25 times the backlog over the best rate | Met at the highest load: 1.06, 1.08 and 0.88. **Missed at the others.** A likely cause is that a few phones [waited at a gap](bugs/wanted-message-in-a-skipped-bundle.md), which was fixed afterwards. |
| A confirmation p99 of 1 s | Met up to 73 offered. **Missed above.** |

The same benchmark ran again at af7c9761, which has that fix and mirrors, with 70 s to settle. The host was busier during the first run of aa13b6f9.

| Offered | aa13b6f9: goodput | New: goodput | Drain, s | Confirmation p99, s |
| --- | --- | --- | --- | --- |
| 48 | 29, 40, 38 | 41, 41, 41 | 1 | 0.5 |
| 73 | 17, 49, 40 | 66, 68, 64 | 2 to 3 | 0.5 to 0.8 |
| 97 | 17, 50, 34 | 86, 86, 80 | 4 to 5 | 0.9 to 1.1 |
| 137 | 16, 32, 30 | 86, 106, 87 | 11, 8, 10 | 1.2 to 1.6 |
| 194 | 15, 50, 21 | 105, 109, 84 | 39, 23, 20 | 1.6 to 2.1 |
| 313 | 22, 41, 29 | 102, 120, 98 | 40, 22, 25 | 2.3 to 4.4 |

The best goodput is 3.7, 2.4 and 2.4 times that of aa13b6f9, so the target is missed but for that first run. At the highest load it is 98%, 100% and 100% of the best, and the drain takes 0.98, 0.67 and 0.58 of the backlog over the best rate.
So those two targets are met there. At 194 the drains took 2.3, 1.5 and 0.9 of it. Every promise held in all 18 runs.

With 720 phones on three cores and the keepers on three others, goodput was 162 at 199 offered and 175 at 464 (real, one run each).
Channels without keepers did not change: `worlds groups` (40), `worlds quick` (16) and `rates` gave the same figures before and after this work (simulated, before mirrors).

### Where the time goes

A delivery takes 33 to 38 µs of CPU under overload, and 24 to 30 µs while a backlog drains. The model took 12 to 20, with no handshakes, index or deposits. No function dominates. These are the shares of one profile of a drain:

| Work | Share | Could it go? |
| --- | --- | --- |
| Sending and reading packets in the kernel and the lab's network | 15% | Only with batches, which the lab's sockets lack |
| Logging: lookups of each message and its cites, and the append | 17% | Partly. Each message is looked up about four times. |
| The app: reading, decrypting and the lab's record | 15% | No |
| Commits, and the tally of authors | 14% | The tally's 4% could |
| The transfer at both ends, with its ciphers | About 10% | No |
| Allocation and collection | 12% | Partly |

So we estimate the floor with this store at about 15 µs, or 270,000 deliveries a second on four cores. Just under capacity, 44% of the cells are parity, since each follower gets each bundle by itself.

### What is left

- Strain was not replaced by one rule. A phone now follows the feed when its keepers say that they have room, but where they do not, strain is still what keeps it out of the mesh.
- `peak_with_delay_jams` passed once on seven shared cores, and settled in 10 of its 30 s. At af7c9761 it failed, on a machine with three times the load: the keepers fell behind under their kills, and 5,000 messages were parked at one phone.
  We did not find out whether the load or a change in between did that.
- `crowd_stays_jammed` passed four runs of five on seven shared cores, since the fix for [a follower that stayed strained](bugs/follower-stays-strained.md). In the other nothing was lost, but 14 pushes from the time in which the keepers were starved were not made in time.
  In that time, with packets waiting for seconds, later seats also still pack beside each other.
- Phones that share a processor do not see a lag of under 150 ms. Some then link, and others read slices from helpers, which took a drain from 165,000 to 120,000 deliveries a second.
- A follower that is admitted anew and refused loses what was on its way, and so does a read that is replaced for a gap. Together that is about 5% of the bytes.
- The simulated jam of 30 members settles in 44 to 64 s, as before. There the network is full, and not the processor.

`peak_with_delay_jams` asks for twelve cores. Given those, at 29e62ffe, it passed and settled 11 s after the load (real, one run, beside a test suite). Its one failure since the cure was on seven cores with a load average of 160 to 220, so it stays out of the open cases.
