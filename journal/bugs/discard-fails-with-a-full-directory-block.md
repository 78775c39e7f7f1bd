# Discard fails on a full disk if the folder's one block is full too

- **Found by** a tester, which was a model. It is in the seventh release. On a full ext4 volume with 13 to 15 channels, each `Discard` gives `ErrFull`, so the user cannot make room.
- **Cause.** It first renames the channel's settings, and the longer name needs a new block for `channels/`.
- **Not fixed, and not tried.** Removing a file of that folder that can be made again would free an entry.
- **Test.** The case `disk_full/discard_works_with_a_full_directory_block` is expected to fail.
