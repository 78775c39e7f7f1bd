# A backup of a moved folder was empty, and replaced the last good one

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** After `mv` of a running node's folder, `skein backup` exited 0 and wrote an archive of no files over the last one, in 3 of 3 runs (real).
- **Cause.** Only creating a file checked that the folder was still there. To opening and listing, every file was absent, and a backup skips what is absent. Had another node taken the path, this one would have read and deleted that one's files.
- **Fix.** Every call that takes a name checks the folder first. A backup also fails without the key, an open channel's settings, or any file of its log. A single file that is gone from a log stays damage, which the copy mends, so that it does not stop all backups.
- **Tests.** `TestBackupFailsIfItsFolderIsGone`, which failed in all five of its ways; case `backups/of_moved_folder_is_whole_or_fails`. A move in the middle of a backup already failed it.
- **Cost.** One `stat` for each file that is opened, listed, renamed or removed.
