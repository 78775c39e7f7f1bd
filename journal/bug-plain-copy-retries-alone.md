# A plain copy that is put back posts a retry twice before it has met a holder (open)

- **Found by** models acting as testers, also through the chat page.
- **How it shows,** in two ways.
  - A stopped node's folder is put back while no holder of its later message is in reach. The retry is taken as new: `cases/bugs/plain_copy_retries_alone.py` (real).
  - A running node's folder is copied during a `Send`, a power loss undoes that send, and the retry succeeds. Put back, the copy publishes the first try: `TestCopyTakenDuringASendThatAPowerLossUndid` (simulated).
- **Cause.** Such a copy is, byte for byte, the folder of a node that was switched off at that moment, and nothing has reached it that says otherwise.
- **Why no fix is possible.** That other node must take a new key offline, and must deliver what its outbox holds, to its own app at once. Whatever it does, the copy does too.
  Afterwards the second message [cannot be taken back](bug-retry-after-give-up.md).
- **Rejected, and not built.** Noting a file's inode, to tell a copy from its original. A snapshot of the disk keeps it. And every folder that is only moved, or lies on a file system with no stable inodes, would refuse keyed sends offline.
- **What avoids it.** A copy made by `Backup` knows what it is, and holds no unsynced message. With any other, call `Sync` before a retry.
