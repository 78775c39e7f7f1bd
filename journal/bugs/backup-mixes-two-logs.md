# A backup held another membership's log, or failed when a channel was left

- **Found by** models acting as testers, at c127f9f.
- **How it showed.** While a client read a backup slowly, a channel was left and joined again. The backup succeeded with the old settings and the new log. Without the second join, the whole backup failed (real).
- **Cause.** The backup opens each file by name when its turn comes, and checked only its size.
- **Fix.** Package `lender` sits under the node's file system. Removing a file that a backup has yet to read moves it to `lent/`, which is emptied when the backup ends, or at the next start.
  Backups take turns, so there is one loan at a time. A backup also fails once its node has closed, since another node may then change the files.

| Option | Against it |
| --- | --- |
| Fail if a channel was left | A busy server would seldom finish a backup |
| Put the deletion off | `Discard` and the next `Join` would wait for the slowest client |
| Open all files at the start | A node holds at most about 128 |

- **Kept as it is.** A file that cannot be read, in a channel that is set aside, still fails the backup. Leaving it out would replace the last backup that has that file with one that lacks it.
- **A slip.** On a busy node the file that was being copied lost its descriptor, and was opened again by its old name. A new tester found that (`backups/outlasts_discard_on_busy_node`). It now follows the move: `TestBusyNodesBackupOutlastsTheDeletionOfTheLogThatItReads`.
- **Tests.** `TestBackupHoldsAChannelThatIsDiscardedWhileItRuns`, `TestBackupFailsIfItsNodeCloses`; case `backups/is_consistent_when_log_is_replaced`.
- **Cost.** A second backup waits for the first. A deleted channel's text stays on disk until the running backup ends. On Windows, deleting the very file that is being copied fails, as before (not run).
