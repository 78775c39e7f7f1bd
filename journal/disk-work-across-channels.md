# How does a node in many channels share its disk?

**The problem.** Disk work went channel by channel. A model acting as tester slowed each sync to 20 ms, as on Apple hardware, and found three stalls.

| Real, on three cores of a busy machine | Before | After |
| --- | --- | --- |
| A start in 200 channels (`disk_slow/many_channels_start_promptly`), three runs each | 16.2-16.9 s | 3.0-3.4 s |
| The slowest send while a neighbour in 100 other channels naps (`disk_slow/storing_neighbours_delays_no_send`), three runs each | 3.7-4.7 s | 0.1 s |
| A stop just after that start, one run | 9.4 s | 0.8 s |

**The design.** Channels share no files, so 16 at a time open, commit and close side by side, and the system serves their syncs with one flush. Each keeps its own order of writes and syncs, so no crash leaves a new state.
A commit that borrows the reserve runs alone, or the others would take its room. The width is 16 since a channel has up to four files open, and iOS allows 256 descriptors.

| Change | What it gains |
| --- | --- |
| Channels open side by side | The start goes from 16 s to 3.9-4.5 s |
| 64 plain syncs at once, in place of 32 | From 4.2-4.4 s to 3.0-3.4 s |
| A commit's parts run side by side | The slowest send goes from about 4 s to 0.4 s (one run) |
| A commit takes 8 chores at most | From 0.4 s to 0.1 s (one run) |
| Neighbours are not written if they are the same | No wait, after the others. It saves all 200 files that a nap wrote. |
| `Close` says goodbye first, and then writes side by side | The stop above |

**Not built: skipping files that are settled.** A start still makes 3,000 syncs. A mark of a clean stop would be copied with the folder, and a fresh copy is just what those syncs are for.
One `syncfs` would wait for every other program's writes, and exists only on Linux. It was [later taken](one-sync-a-commit.md#starts) for folders of 256 channels or more.
