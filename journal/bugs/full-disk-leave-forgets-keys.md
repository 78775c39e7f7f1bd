# Leaving on a full disk dropped the latest keys

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** An earlier departure had left 10,000 keys. The present log was small, so deleting it freed too little to write them again. `Leave` succeeded with no disk error, and after a join from now a retry of the latest key posted twice, in 3 of 3 runs.
- **Cause.** To make room, `Leave` deleted the outbox while its keys were only in memory, and then accepted a full disk. A kill at that point lost them too.
- **Fix.** The keys never leave the disk. The log and the second copies go first, and if need be the old spare of `HASH.former`. The outbox and one copy of each key table go only once that file is written. The spare is written last, when there is most room.
  If the disk is full even then, the outbox's keys are written over its text in place, and the next start, `Join` or `Discard` finishes.
- **What failed.** The first draft returned `ErrFull` in that last case, with the outbox whole. Two tests rightly demand that leaving works on a disk that stays full.
- **The fix caused a bug,** which its tester found. With the outbox and tables kept, 10,000 keys often no longer fitted, and the heads were dropped with them: a rejoin waited for every member, and a backup had nothing of the channel. The heads are now written without the keys, and a backup takes the keys from the store's files (`TestLeavingWithNoRoomForTheKeysKeepsTheHeadsAndABackupHasBoth`, seen to fail; case `retries/key_outlasts_postponed_leave`).
- **So did that.** It told a file without the keys from a whole one by comparing them with the store's. After a kill amid the deletion the store has only older tables, and those pushed out the newest keys. The file now says if it lacks them (`TestDeletionThatIsCutShortKeepsTheNewestKeys`, seen to fail; case `retries/key_outlasts_kill_during_leave`).
- **Cost.** On such a disk the hashes of keys stay, in a folder that names the channel, until there is room.
- **Left.** A disk that refuses even that overwriting, as a copy-on-write one may, leaves a choice between the text and the keys. The text goes, and the outbox's keys with it (`TestKeysOutlastLeavingOnADiskThatTakesNoWrite`, expected to fail). A power loss during the overwriting loses them too.
- **Test.** `TestKeysOutlastLeavingOnAFullDisk` and `TestLeavingOnAFullDiskWritesTheSpareOnceThereIsRoom` failed before the fix. The case `retries/key_outlasts_leave_on_full_disk` passes.
