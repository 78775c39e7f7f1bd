# Two nodes wrote one folder once `lock` was deleted

- **Found by** a model acting as tester, from other systems' bug reports, at c127f9f.
- **How it showed.** A start script deleted `lock` under a running node, and a second node started. Both said "saved", and 20 of 40 messages were lost (real).
- **Cause.** The lock was on a file that anybody could remove, and nothing looked at it again.
- **Fix.** On Unix the node also locks the folder itself, which cannot be removed without the messages. Windows does not let an open lock file be deleted.
  The file stays locked too, since a network file system shares only locks on files.
- **Not chosen:** checking the file's identity in each commit. That finds the second node only after both have written.
- **Tests.** `TestFolderStaysLockedWhenItsLockFileIsDeleted`, and `cases/api/folder_stays_locked_without_lock_file.py`.
- **Cost.** One more descriptor.
