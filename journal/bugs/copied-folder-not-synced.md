# A power loss soon after a copy or a restore lost saved messages

- **Found by** a model acting as tester, on real nodes with ext4 (`cases/devices/copied_folder_is_synced_to_disk.py`).
- **How it showed.** A folder was copied with `cp -a`, or unpacked from a backup. The node saved ten messages and lost power 3 s later. `key` and the settings were empty, and it never started again.
- **Cause.** A start synced only the last segment and the outbox. It took all else that the system's cache showed for durable.
- **Fix.** `folder.Settle` syncs every file and folder of the node before a start reads any, 32 at a time.
- **Test.** `TestCopiedFolderOutlastsAPowerLossOnceItHasStarted` fails without it. The case passes (real).
- **Cost.** One sync for each file at each start: about seven a channel, and two for each sealed segment.
- **What is left.** A sync that fails there is logged, and the node starts. Linux reports such an error once, so a refusal would last only until the next start.

| Not built | Why |
| --- | --- |
| Sync only if the folder's inode has changed | `rsync` and `cp` into the old folder keep it |
| `syncfs` | Only Linux has it, and it waits for other programs' writes |
| A line in the manual | It would leave the loss to whoever misses that line |
