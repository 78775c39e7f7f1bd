# Why did a member that was behind trouble the others, and which rules of repair are needed?

After [the last round](catching-up-again.md), six scenarios were worse than at ee477e0. All figures here are simulated, and waits are p99s in ms.
A scenario with a number, such as rush at 250, was scaled to that many members. Other parts changed in the same hours, so compare within a row only.

The method was a dump of every member's state twice a second: its top, what it had parked and queued, whom it took for the carrier, and the carrier's pool.
Five of the six causes showed there in one run. None was in the transfer of history, where I had expected them.

## The causes

| Scenario | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `returning-author`, cut to 85 s | The author's wait for the crew had run out while it was offline. On its return it gave the crew up before the first answer, and published 1,500 messages one by one. | Time that is spent cut off does not count | 2,269 / 3,301 / 1,954 | 698 / 553 / 659 |
| `landing` | An author's published messages stay in its queue until it has caught up, and a growing queue passed for overload | Only unpublished ones count | 321 and 88 refused | 3 and 0 |
| `large` | A long message that was 2 s late counted as a late branch. The carrier held it for 2 s more, so its author's next ones were late too. | The carrier does not hold a live bundle | Refusals / 6,930 / 2,417 | 1,188 / 3,465 / 1,815 |
| `long-split`, cut to 335 s | The quieter side followed the other's carrier 14 s before it could deliver its bundles | Each side keeps its carrier until it can | 9,208 / 5,997 / 1,110 | 561 / 2,105 / 1,163 |
| `split` | The carrier held a branch for 2 s at any size of channel | 1.5 round trips for each doubling of the members | 2,003 / 1,421 / 1,729 | 1,577 / 506 / 729 |
| `stuck-quarter` | See below | Two claims set the top | 2,122 | 520 / 466 |

The first four rows were measured together, each on the scenario that it bears on. The shorter hold was first needed for another reason:
with each side keeping its carrier, a small side took over 3 s to give its own up.

**`stuck-quarter` was no storm.** The miss was in the three seconds after the carrier was killed. A member judged how far behind it was by the median of its neighbours' last claims, and stuck members
hear most often from each other, so a third of them thought that they were up to date. They held an election. One covered for the winner, took its own bundle for the stream, and published
182 messages again at a low height. The new carrier held that as a late branch for 2 s, while authors already cited it.

**The cure for `large` first broke `rush`.** I let every member deliver a live bundle at once, and rush at 250 agreed. At 2,000 its p99 was 2,777. Most members got the first bundles of the cut-off side
live, and cited them, while the carrier had fetched them as history and held them. With only the carrier exempt, nobody can be ahead of it, and the same seed gives 713.

**In `landing`, members that had never been away stood still for 3 to 6 s.** Once one answer had lost most of its pieces, the rest of that bundle was fetched a quarter of a window at a time.
The herd's queues keep every window at its least, so that was one piece a round trip, for bundles of 27 KB. A request now takes as many pieces as last came, and doubles when all come.
Seed 71 went from 5,161 with 24 sends refused to 1,511 with 4. That seed has also given 1,487 to 2,810 with other switches, so the trace is the better evidence.
Seeds 81 and 31 have 1,356 and 1,294, and refuse 0 and 11. ee477e0 refuses 21 on seed 71, and takes 81 s to catch up where this takes 25. I did not find out whose sends are refused.

**A returning author's outbox was walked by everybody.** A neighbour's `Sync` fetched the author's newest message and relayed it, and every member then followed its cites.
A bundle that no flood brought is now relayed only if its parents are here. That alone took the waits beside the side branches from 1,529 to 1,327, as a geometric mean of 20 seeds.

**`pile-up` is not mended, and is not repair.** When the gap closes, the stuck apps send about 675 replies at once. The carrier publishes them at 2.5 times the stream's rate, the relays queue,
and the median wait is 850 ms for two seconds. At 160 members ee477e0 shows no such burst, and has 543 and 428 against 958 and 940. I think that its storm of lone messages let the apps reply earlier.
Holding authors with a backlog to 1.3 times the stream gave 1,188 / 1,606 / 1,802, because the replies count too. The p99 of `landing` has the same cause: the returning authors' backlog
goes out at 230-350 KB/s, on uplinks that history fills.

## One phase

Live, merging, catching up and outrun are now one value, from one estimate of what the member lacks. Before, four tests each had their own inputs.
Leaving the stream was judged by what a catch-up had *delivered* in 2 s, so one straggler made a member leave that was fetching ten times as fast as the channel grew.
It is now judged by what has arrived, with a bar of four times the channel's rate in place of two.

| 30 of 40 join, 25,000 behind | Wait | Catch-up p99, s |
| --- | --- | --- |
| By deliveries | 1,602 / 950 / 1,659 | 22.0 / 20.0 / 20.3 |
| **By arrivals** | 1,327 / 565 / 510 | 21.5 / 19.1 / 19.7 |
| By arrivals, with the channel's growth taken from the top that two neighbours claim | 2,236 / 1,536 / 1,532 | 21.2 / 20.4 / 20.6 |

The last row was my own mistake. In a herd that top jumps between the newcomers' and the others', and all 30 left the stream. The gauge goes by the highest claim.

## Slow starts

| Fault | Change | Before | After |
| --- | --- | --- | --- |
| A new link was asked for four pieces at most, and a bundle of the peak has five to seven | Sixteen | Median catch-up after a restart, 100 members: 1.33 s (ee477e0: 1.02) | 1.10 s |
| A side branch was compared with the server of its head, which had it only parked and listed nothing | Compare with its publisher, if that is a neighbour | Six of twelve offline, median of 30 seeds: 6.0 s (6.5 before the shorter hold; ee477e0: 5.4) | 5.2 s |
| A newcomer's usual loss began at 0, so its radio's loss cut the window four times, and it grew back by 5% a batch | What a small window loses at first is the radio's | From one thin source, 5 of 12 seeds gained under 4,000 messages in 20 s | 1 of 12 |
| A server that has proved nothing of its uplink declines with a wait of 2.6 s. Each lost request then cost 4.8 s. | Patience grows only at a second refusal | The worst of 20 seeds used 0.39 of its line | 0.51 |
| With a full buffer, only 24 bundles above the log were fetched, so each straggler stopped all | 128 | A pile-up of 90,000, the two slowest of six seeds: 18.3 and 14.4 s | 12.1 and 10.0 s |

## What each rule was worth

Rules were switched off in groups, and singly where a group was worse. The runs were one catch-up, two herds, peak at 200, rush at 250, `large`, the side branches and 18 drawn worlds.
*Crowd* is ten of thirty members behind one full queue after a partition of 12 s: their worst lag, summed every 2 s, in thousands of messages, as a mean of eight seeds.

| Rule | Without it | Outcome |
| --- | --- | --- |
| A link at its least window sits out; all windows shrink at 45% loss | Crowd 12.4 against 12.9 | Deleted |
| Deps outside a chain are named 64 bundles ahead | No difference | Deleted, with its test |
| A far offer of an awaited bundle begins a comparison | No difference | Deleted |
| A standby's bundle releases a late branch | No difference | Deleted |
| Spare pieces from the fourth try | Herd 20.2 s against 20.6 | Deleted |
| A long walk ranks as history | Herd 20.7 s against 20.6 | Deleted |
| A side follows a much fuller stream at once | See `long-split` | Deleted |
| The first piece after an outage begins a comparison | No score moved, but the story of an outage takes 420 ms, and fails | Kept |
| A want far ahead of the log goes to the queue | Herd 21.3 s against 19.4 | Kept |
| Only those who offered a bundle are asked for it | Side branches 5.8 s against 5.6 | Kept, narrowly |
| Random wants near the front | Herd 36 s against 21 | Kept |

## What lost

None of these was committed, since each was a switch of a few lines.

| Idea | Why |
| --- | --- |
| Sending each request of a short catch-up twice | A restart takes 0.97 s against 1.17, but the crowd goes from 12 to 21. Only for the last 32 bundles: 16. |
| Asking for every straggler as a live gap | 1.09 s against 1.10 |
| A shorter first timeout on a link whose round trip is not measured yet | 1.06 s against 1.08, and the slowest were slower |
| Letting the limit by loss grow ever faster | It mends the thin source too, but sends 1.62 times the history into a short queue, against 1.43 |
| Half the target for the window's queue, so that history yields more on thin uplinks | Three drawn worlds, two seeds each: no wait fell, and the slowest catch-up rose from 10.4 to 12.2 s |
| Listing parked bundles; a parked head as a reason to compare | Side branches 5.5 and 5.6 s against 5.4 |

## What is left

- `returning-author` has a median of 743 over nine fresh seeds, and four of twelve miss 1,000. Since an author that is cut off logs its own messages, its catch-up takes 4.5 s, where it took 2.7.
  On seed 31 the author is the carrier, and the p99 is 4,653. The others make thousands of small fetches, probably of its logged messages, and that keeps the branch held for 9 s.
  Not fetching enclosed messages while a branch is held gave 458 to 1,188 on six seeds against 438 to 1,001, and was dropped.
- `large` has 745 to 1,028 on four seeds, and 3,457 and 4,850 on seeds 82 and 83. Its slow seconds are the first ten.
- In rush at 2,000 the five seconds after the heal have 820 to 1,280, and the cut-off side catches up in 10 s.
- A restart in peak at 2,000 has a catch-up p99 of 1.56 s. What is left is lost requests, at about 270 ms each on a new link.

The whole scenarios at 07f6173, on two fresh seeds. The misses of seed 41 are not traced.

| Scenario | Seed 41 | Seed 42 | Bar |
| --- | --- | --- | --- |
| `stuck-quarter` | 466 | 535 | 550 |
| `long-split` | 312 | 308 | 3,000 |
| `large`, with no send refused | **8,110** | 1,192 | 1,500 |
| `returning-author` | **5,063** | 488 | 1,000 |
| `return`: catch-up, s | 17.2 | 15.6 | 20 |

The most upload in `return` is 5.5 Mbit/s as a mean of the two, against a bar of 5. It was 4.6 on seed 81 before.

## The strict herd story

It asks for 50,000 messages in 43 s on 3 Mbit/s downlinks, with the stream kept. [That is the line's limit with no headers](repair.md), and no commit has met it: cbd3bc4 took 59 s, and 07f6173 takes 62.
It stays at 6 Mbit/s.
