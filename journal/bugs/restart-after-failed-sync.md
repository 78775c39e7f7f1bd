# After a failed sync and a kill, unwritten bytes counted as saved

**Found by** a model acting as tester, on ext4 over a thin volume that ran out of room: `cases/disk_damage/saved_messages_outlast_failed_fsync.py`.

**How it showed.** A sync failed, and the node was killed before it had cut the bytes off. After the restart two sends returned 200. A later power loss took both.

**Cause.** Linux marks the pages of a failed write-back clean, and goes on showing them. The start read the entry from that cache and synced the file.
The sync had nothing to write, and succeeded.

**Fix.** A start writes all that it keeps past a file's mark again, and then syncs. If the disk has no room even for that, the channel still opens,
with a disk error, and those bytes are written before any others, or by the probe.

**Tests.** The simulated disk could not show this: a failed sync left its bytes to the next. `memdisk.DropWrites` now does what Linux does.
`TestStartAfterAFailedSyncWritesTheBytesAgain` failed before the fix. `TestAgainstTwinWithDroppedWrites` mixes the fault with all others, and passed 2,000 seeds. The case passes.

**A wrong guess.** That second test first failed in one seed of twenty. The fault was in the test, which took a copy of the disk during a start and later went back to it.

**Cost.** A start writes at most one commit's bytes again. While syncs still fail, it now sets the channel aside, where it used to open it on false trust.

**What is left.** On a full disk that refuses overwrites, the start cannot tell such bytes from a last commit whose mark a power loss took, so it keeps them.
If they were a failed sync's, and the power then fails before the disk has room, they are lost.
