# Commits on a slow disk

## The problem

`slow-disk.toml` (syncs of 120 ms) had a p99 of 1,319-1,372 ms against a bar of 1,000. A message waits for up to two commits at its author, one at the carrier
and two at its reader. A commit of the log and the outbox takes 180 ms, but some took 600 to 720. They came at all members in the same second: when a segment was sealed, and
when each author's first message was noted in its settings. The oracles in [cpu.md](cpu.md#raw-calls-a-second-time) had missed the second cause.

## What each change gained

All figures are simulated p99s on seeds 1 to 4, unless marked. The simulator charges half a sync for each that runs beside another, as it did before.

| Change, each on top of the last | p99, ms |
| --- | --- |
| None | 1,319-1,372 |
| All of sealing, the folder's sync, the outbox's rewrite and the neighbours' file run beside the commit's syncs | 1,098-1,135 |
| Sealing, the neighbours and that note take one sync in each commit, and wait for up to 16 commits for one that syncs a single file | 1,012-1,028 |
| A new segment does not sync the last one again, unless a commit has failed | 997-1,016 |
| The outbox is rewritten after 1 MiB of garbage, and not 128 KiB | 975-993 |
| The same on fresh seeds 11 to 16, at `baf3029` | 975-1,010 |
| The same at `a2b533d`, on seeds 1 to 3 and 41 to 49 | 979-993, and 973-1,014 |
| An oracle, on the second row: no commit takes over 180 ms | 965-977 |

So the bar is met on the median seed, and **missed by up to 14 ms on 4 of those 9 fresh seeds**. The rewrite mattered more than its rarity suggests, since it comes most often at the authors who write most.
Its price is up to 1.5 MiB more disk in a channel where the member has written 2,000 messages. A trim still rewrites the outbox at once.

## What was not built

| Option | Why not |
| --- | --- |
| A second goroutine for chores | Its syncs would still slow the commit's. An oracle that holds commits to two syncs' time gave 1,004-1,018 ms. Trimming, leaving and backups would have had to wait for it. |
| Sends in the log's file, for one sync | An oracle gives 730-740 ms, so this is the one large gain left. It changes the log's format, and all of recovery, mending and erasing with it. |
| An index and a manifest with no sync | They can be built again from the log, but a power loss would then leave damage that nothing reports. |

## What the model test found

- **A segment counted as sealed before the manifest's name was durable.** That was my first version. Rot in such a segment, and then a power loss, gave wrong heads in 8 of 1,500 seeds.
  The folder's sync is now a step of sealing.
- **A failed commit over two segments could leave a mark past the end of the log.** This was older. The first mark was written, the second failed, and the attempt to take
  the first back failed or was lost. Later records under it then passed for damaged, in 2 of 1,500 seeds. The oldest segment's mark is now written last, so none is taken back.

After both changes 6,000 seeds passed, and 2 of 20,000 failed. Both causes were older, and need damage that hides a message's cite on top of a power loss.

- **A message outlived an empty bundle that it cited.** Its entry held the position of the log's last entry, which an empty bundle does not move. It now holds the last record's chain.
- **A message that one start had kept was dropped by the next.** The first start wrote the outbox's mark, but ignored a failure and did not sync it. It now syncs the mark or fails, unless the disk is full.

All 20,000 pass at `d3da358`.
