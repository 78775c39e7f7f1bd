# Why did a message in a small channel wait for 11 s?

## The problem

In [two real runs of 57,000 phones](real-machines-with-the-feed.md), the smallest kept channels had a p99 wait of 11.5 and 12.2 s, against a target of 600 ms.
A member with two neighbours stopped reading its keepers' feed, and one with no neighbour never went back to it. But a quiet link shows nothing when its far end dies, and
neighbours that fall asleep may have been a member's only way to a keeper.

Neither the simulator nor 1,200 real phones on one machine reproduced the 11 s. Their longest waits in such channels were 0.5 to 1.4 s. So we never traced which links had failed on the cluster.
We chose a rule under which that does not matter.

## The options

| Option | Verdict |
| --- | --- |
| Go back to the feed after 1 s with one neighbour, not 10 s | It does nothing for a member with two dead neighbours. |
| **Keep the standing read beside the links,** unless the channel is busy or the keepers have no room | Chosen |
| Let small channels do without links too | Not built. Their keepers would have to pass on ephemeral messages. When all sleepers wake, these links are only 0.4 hellos and 4 packets to keepers for each phone, beside about 25 packets of sessions (simulated). |

| Smallest channels, wait p99 in ms | Before | After |
| --- | --- | --- |
| Simulated, 3,000 phones, one seed | 233 | 112 |
| Real, 1,800 phones on one machine, one run of about 150 pairs | 895 | 142 |
| Real, 57,000 phones, one run each, with other changes | 12,222 | **764** |
| Real, 400,000 phones, a run that did not hold | | 3,200 |

The first version pinged two keepers every 2 s, as a visitor does. That took a phone of a channel of 100 to 241 packets in its first minute, over a test's limit of 200.
A read that only stands by now pings every 15 s, since the links cover a keeper's death.

## The tail of confirmations

The run of 57,000 missed its p99 for confirmations (1,303 ms), wakes (1,212) and pushes (1,860). Lost packets and a dead keeper do not explain that.

| Simulated, 1,633 sends, p99 in ms | Confirmation | Wake | Push |
| --- | --- | --- | --- |
| 10-20% loss | 226 | 251 | 725 |
| And one of three keepers killed for 30 s | 271 | 261 | 760 |
| And one wiped instead | 271 | 262 | 719 |

On the cluster, the keeper with no seat in the busy channel answered 99.9% of its deposits within 100 ms. That leaves the phones' machines, where 1,786 phones shared a disk and
the hosts took 12% of the CPU. **This is not measured.** The records have the time at which each send was due, called, saved and confirmed, but nobody read them before the machines were returned.
A push also waits up to 2 s after its channel's last one, which sets the simulated p99.9 of 2.5 s.

## Open: a busy channel sends a quiet one's followers into the mesh

Each short bundle counts for 8 KB a follower. So a channel of a few thousand members takes over 1% of a keeper's budget, and a busy channel's followers crowd it out.
Its members then rely on links again, and ask for room ever more rarely.

We simulated that with keepers of 100 Mbit/s, a busy channel of 420, and two channels of about 650 with 2 to 3 messages a second. Each row is one run of the same seed.

| The two quiet channels, wait in ms | p99 | p99.9 |
| --- | --- | --- |
| Unchanged. Two thirds of the deliveries went to members with links alone. | 462 | 1,042 |
| A channel is exempt up to 5% of the budget, not 1% | 397 | 1,184 |
| A member that was turned away tries again at each request for room | 465 | 1,139 |
| Both | 456 | 1,130 |
| Both, with 15% | 288 | 885 |
| [The patch](patches/quiet-followers-beside-a-busy-channel.patch): bytes decide what is exempt, the guide says so, and a member whose neighbours have gone asks again soon | 389 | 702 |

The busy channel's p99 did not suffer. The patch also has a newcomer look at its keepers when they have no room, which should end its wait of 10 s for `Synced`. That part is not measured.

**The patch is not in.** With it, `TestSleepersWhoseKeepersStallLeaveTheirMessagesToANewCrew` had a median of 5,472 ms against its limit of 5,000.
That story has no margin: before any of this work, four seeds gave 3,940, 5,292, 6,193 and 4,325 ms. In it, members that are short of CPU leave the mesh for keepers that are paused.
Stopping that made three of four seeds slower, since those members had been sparing the mesh.
