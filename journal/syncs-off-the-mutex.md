# Syncs off the mutex

## The problem

One mutex guards a node. These calls synced or deleted files under it, so a slow disk stopped the packets of every channel: `SetDiskBudget`,
a first `Join`, `Leave`, the outbox's rewrite, the sync after mending, and trimming. Reading found three more: the first write to a new channel
synced its parent folders, and a backup and the first look at the clock repaired small files.

## Joining, leaving and the budget

| Option | Why not |
| --- | --- |
| Open the channel at once, and let the next commit write its settings | A crash could leave a log with no settings, and a deletion of the same channel may still be running. |
| Free the mutex in the middle of each call | The node also leaves channels by itself, so that would need a second lock around the commit. |
| A queue of tasks, one in each commit (chosen) | Other channels' commits wait for the task's syncs, as they do for each other's. |

Only the last was built. A task is planned when its turn comes, so it sees what all earlier ones did. The driver's own way of holding commits back could go.
The price is that a channel is closed before its deletion is tried. If not even the first rename works, it is set aside whole, and `Join` opens it again.

## The outbox's rewrite

Refusing sends during a rewrite would be simplest, but one comes every 128 KiB. So the old files go on taking writes, and the end of the commit repeats those in the new ones and renames them.
The folder is synced by the next commit, and until then either name leads to all that is durable.

## What is left

Reads, unsynced appends, and creating and renaming files are still done under the mutex. So is cutting a log whose damage cannot be mended, which scans the log again.
To do that in a commit, the channel would have to answer its neighbours from a closed store, or be silenced meanwhile. It was not built.

## What 20,000 seeds of the model test found

CI runs 200. Before these changes, 3 of 20,000 failed, for two causes.

- **A message outlived what it cited.** A message that is saved before its cites are synced counts after a crash only if they are there. A damaged packed record
  hides which messages the log has, and the answer "unsure" counted as there. Counting it as gone would drop a saved message whose mark a power loss took.
  The entry now holds the log's position at the time, which decides either way, for about 10 bytes.
- **A power loss was reported as a lost message.** A rewritten spare had its mark before its entries were synced. If the outbox's own name was not durable yet,
  the spare alone was believed. A new spare is now synced, at one more sync for each rewrite.
