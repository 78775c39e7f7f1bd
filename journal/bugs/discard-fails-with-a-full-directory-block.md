# Discard failed on a full disk if the folder's one block was full too

- **Found by** a tester, which was a model. It is in the seventh release. On a full ext4 volume with 13 to 15 channels, each `Discard` gave `ErrFull`, so the user could not make room.
- **Cause.** It first renames the channel's settings, and the new name needs a new block for `channels/`.
- **Fix.** If that finds the disk full, it deletes the channel's parked bundles, its list of neighbours and the second copy of its heads, and tries again. That frees both names and blocks, and a channel can do without all three.
- **Tests.** `TestLeaveMakesRoomForItsMarkInAFullDirectory`, and the case `disk_full/discard_works_with_a_full_directory_block`. That case also passed with 24 to 55 channels, whose folder has several blocks (real, one run).
- **Cost.** None on a disk that has room.
