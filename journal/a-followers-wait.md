# What sets a follower's wait?

## The problem

On real machines the largest channel had a p50 of about 250 ms and a p99 of 2.2 to 2.8 s, against a target of 400. The simulator gave the same channel a p99 of 510 ms.
So most of the tail came from something that the simulator lacked. `peak-fed.toml` had also got worse with [followers](mirrors.md), from 364 ms to 447-497.

## Method

A build with probes followed each delivery through its steps. The probes also let each keeper stall at random, for up to 0.5 s about every 15 s.
All figures are simulated unless marked. Unless stated, each is one run of seed 1 that was not left to settle, and so was not judged.

| Model | What it has |
| --- | --- |
| Full | The largest channel of `kestrel-long.toml` alone: 20,000 members, 30 keepers of 700 Mbit/s, 60 s |
| Tenth | `peak-asleep.toml` with 30 keepers of 70 Mbit/s, for 40 s |
| Seventh | 800 members and three keepers, with the load for each keeper of the runs on real machines. It gave 504 ms where all 2,857 members gave 510. |
| Fed | `peak-fed.toml` with 500 members and keepers of 100 Mbit/s, at the true 300 messages a second. The packer dies twice in 30 s. |

## The tail was a remedy

With stalls, the tenth gave a p50 of 201 ms and a p99 of 2,402, much like the real machines. Nearly all of that was in the last hop.

A seat that had been 150 ms late twice in a row told its watchers that it was short of CPU. Each of them then read the feed only every 2 s, for at least 7 s. That was a third to a half of all
followers, and most of them read from mirrors that were not late at all. A real run confirmed it afterwards: nearly every awake member got the first 8 s of the stream in lumps, 2.1 s apart.

Now only the keeper that is late sends less often, only to its own followers, and only once it has been late for a second. Those followers then move.

Three guesses from the real run were wrong, or minor. Keepers shed no followers at the start of a stream. Phones published alone for only its first 0.4 s. No standing crew was needed.

## What each change gained

| Change | Model | p99 before, ms | After |
| --- | --- | --- | --- |
| A late seat slows only its own followers (with the next two rows) | Tenth with stalls, 3-30 s | 2,402 | 529 |
| A phone sends later messages ahead of a deposit that waits for its receipts | Fed with no deaths, 3-16 s | 200 | about 175 |
| Backlogs do not count against the admission of followers | Seventh | 504 | **588** |
| A follower that is turned away is fed for 3 s more, and the core goes on following | Seventh | 588 | 340 |
| The second seat covers after 0.1 s, and mirrors turn to it sooner | Tenth with stalls, all 40 s | 1,065 | **2,105** |
| The packer reads the second seat's feed after a stall, and a short lag does not lengthen the seats' waits | The same | 2,105 | 454 |
| A seat that covers goes on at the usual pace | Fed | 449 | 279 |
| Mirrors get a bundle before the same keeper's followers | Fed | 279 | 257 |
| The mesh asks for room when the channel turns busy | Tenth, with the full size's pace of asking | 298 | 268 |

Two changes made it worse by themselves.

- **Admitting more followers** left less for the reads of those that were turned away. Each of those took about 2 s to get into the mesh, in pauses of 0.3 to 0.8 s. The 3 s of grace cover that.
- **Covering sooner** showed an older fault. New messages cite what the second seat has packed. The returned packer lacked those bundles, and fetched them slowly over a link. It packed
  almost nothing for 2 s, while the other seats, having stalled a little too, waited eight times their lag.

## The steps, and their floors

These are from the full model, 30 to 52 s into the stream. A phone's line takes 10 to 30 ms and up to 10 of jitter, and a keeper's 2 ms.

| Step | p50 / p99, ms | Floor of the p50 | What it is |
| --- | --- | --- | --- |
| The author's disk | 5 / 30 | 5 | One sync. A folder's first message also stores its settings. |
| To the packer | 28 / 54 | 27 | The way. With no session to the packer it goes through the watched seat. |
| Waiting for a bundle | 20 / 93 | 20 | Half the gap of 40 ms. Authors in the mesh wait for a gap of 100. |
| To a mirror | 16 / 21 | 10 | The packer's sync, and the way |
| To the follower | 35 / 111 | 27 | The way, and the mirror's turn for 160 followers |
| The follower's checks and disk | 5 / 8 | 5 | One sync |
| **All** | **114 / 191** | **94** | The p99 of the ways, the syncs and the gap alone is about 140. |

So the wait is within 1.4 times its floor. Repairs do not set the p99: parity leaves 0.4% of bundles to a repeat. Over all 60 s the p50 was 118 ms and the p99 229.
The first 2 s had a p99 of 1.3 and 0.8 s, all of it at the 600 members that the joins had left in the mesh. That run preceded the table's last two changes.

## What was not kept, or not built

| Option | Why |
| --- | --- |
| Stripes from the three keepers | They would save the hop to a mirror, which is 16 ms. But three keepers can send stripes to 2,000 phones, and 4,400 are awake. Their trial gave 211 ms in an ordinary second with 2,000 phones, where followers now have 175 to 190. Not built again. |
| Parity across bundles | By arithmetic, two parities for each bundle in place of four would save 28% of a follower's bytes. But 3 to 6% of bundles would then wait for the next. It trades wait for egress, so it was not built. |
| The last seat follows the second as soon as the packer is overdue ([the patch](patches/last-seat-follows-second.patch)) | 311, 275, 301 and 295 ms without it, and 318, 276, 289 and 294 with it, on four seeds |
| Backlogs keep a quarter of the budget while the fleet has no room ([the patch](patches/backlogs-keep-a-quarter.patch)) | 60 s of `peak-asleep-three.toml` went from 1,014 to 604 ms, but the seventh from 355 to 444, with seconds of over 1 s when the room ended. It is worth another try with a gentler change-over. |
| Gaps of 40 ms for as long as the fleet has room | Short gaps raise a follower's cost by a third, which ended the room, and so the short gaps, several times a second. They now have their own, averaged, threshold. |

## Wasted bytes were mostly miscounted

A follower's wasted share was 0.24 to 0.27. With jitter, parity often overtakes a cell and replaces it. The cell then came, was read again, and counted as a repeat.
It is now skipped, and the share is 0.06 in the fed model, nearly all of it the core's second copy. **That saves no byte on the line.**

## Results

| Judged, seed 11, 300 s | Wait p50 / p99, ms | Worst second | Line share p10 / p50 | Wasted | Promises |
| --- | --- | --- | --- | --- | --- |
| `peak-asleep.toml` | 141 / **231** (target 300) | 516 (700) | 0.34 / 0.49 (**missed:** 0.45 / 0.6) | 0.037 (**missed:** 0.03) | Held |
| `peak-asleep-three.toml` | 227 / 698 (**missed:** 450) | 2,359 | 0.17 (**missed:** 0.2) / 0.40 | 0.098 | Held |

**With three keepers it has probably got worse.** An earlier build gave 569 ms and 0.28 / 0.41, on seed 1. Followers now take more of those keepers, and most late deliveries are at phones that still read from helpers.

`peak-fed.toml` at a tenth, with its long messages, gave 275 to 311 ms on four seeds and 387 on a later build's seed 1, against 447 to 497 before. **That misses its target of 200.** Each of the packer's two deaths costs
0.15 to 0.4 s, and they touch over 1% of the 30 s. With the true 300 messages a second an ordinary second has 170 to 190 ms.

| A failure in the fed model, in place of its two deaths (judged, seed 21; every promise held) | p99, ms | Worst second of the phones that were not hit |
| --- | --- | --- |
| Half of the phones die, and return after 10 s | 223 | 246 |
| Half of the members join at once | 206 | 246 |
| The rate crosses from 3 to 300 messages a second three times | 209 | 254 |
| Two keepers of 21, drawn at random, die every 5 s for 4 s | 526 | 885 |

**The death of the whole fleet has got worse.** With long messages, its worst second had 5.0 and 4.0 s on seeds 21 and 22 before, and has 6.3 and 5.2 s now. The target is 2 s, and its return costs under 0.9 s.
`peak-asleep-outage.toml` and `peak-asleep-triple.toml` were not run.

The cause is b7a8cec4, since which [a newcomer never links](joining-through-keepers.md) if its keepers have room. Both builds take as long to notice the death: half of the followers have left their keepers after 2.25 s.
But they then link half as fast, probably because they remember no neighbours to dial. These counts are of seed 22, among 500 phones, 3 s after the death.

| Build | Phones with a link | Ends of links |
| --- | --- | --- |
| The parent of b7a8cec4 | 486 | 5,936 |
| b7a8cec4 | 432 | 2,982 |
| That, with three walks again to find out whether a phone is public | 436 | 3,136 |
| That, with newcomers that link again | 483 | 4,236 |
| That, with both | 487 | 4,975 |
| fc9a0711 | 434 | 2,932 |
| fc9a0711, [dialling the guide's members although there is an introducer](patches/dial-the-guides-members.patch) | 484 | 11,511 |

That patch takes the worst second from 5.4, 5.2 and 5.2 s to 4.1, 3.8 and 3.7 s on seeds 21 to 23. It is not applied. A keeper gives all its followers the same few addresses, so in the largest channel thousands would dial
one phone, whenever they are turned away as well. We have not measured that, nor a channel in which most of those members sleep.

| Real processes, one run each, on cores that others also used | Before | After |
| --- | --- | --- |
| 170 phones and 10 keepers, one of which is paused for 0.2 to 0.6 s every 2 s: p50 / p99, ms | 131 / 592 | 149 / 497 |
| 110 phones at 600 messages a second, far short of CPU, side by side: confirmation p99, and the time to drain, s | 40, and about 45 | 34, and about 57 |
| A seventh on 36 machines, with other changes too: p50 / p99, ms | 236 / 2,236 | 208 / 1,278 |
| Its line share, p50 | 0.58 | **0.39** |

## What stands in the way on real machines

- **Machines that lose CPU to their host.** In the seventh, the members of three machines out of 32 had most of the long stalls of the first 20 s. The later peaks came while a keeper's host took a third of its CPU.
- **Sealing a segment.** Nearly every member stalled for 1 to 2 s at 217 s, and many for 0.8 s at 109 s. Those are the 65,536th and the 32,768th message, at which every store closed a segment.
  By the profile a seal takes about 0.1 s of CPU, and 70 awake phones shared a machine. Each store now closes up to a quarter earlier, at random. That gain has not been measured, and a commit still waits for its seal.
- **Supply.** With all 400,000 phones, the p99 was about 2.2 s from 50 s on, and the sleepers did not catch up. One cause was [a bug in the mirrors](bugs/quiet-mirrors-crowd-out-the-busy-one.md).
  Even with perfect supply that channel's sleepers are owed 120 GB when its load ends, by a Monte Carlo model of their wakes. That is 70 s of the whole fleet's budget. The run owed 170 GB.
  Followers take about 47% of the fleet with gaps of 40 ms, and 36% with 100. The next things to try are the longer gap while backlogs wait, and no mirrors for a quiet channel's mere reserve.
