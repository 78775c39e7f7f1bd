# Backups kept trimmed and expired text

- **Found by** a model acting as tester, at c127f9f (`backups/holds_no_trimmed_text.py` and `backups/overlapping_backups_let_retention_run.py` in `cases`).
- **How it showed.** A backup whose log lacked a line had its text in `outbox`, 8 times of 8. And with slow backups in a row, one that began 75 s after a line had it, under a limit of 8 s.
- **Cause.** A snapshot could come between any two commits, and held off all trims and rewrites. Making backups take turns did not help, since the next began before a commit could.
- **Fix.** A backup first waits until no channel has a trim due, a segment to seal for one, or trimmed text in its outbox. Entries that arrive meanwhile are not trimmed, so the wait ends under any load.
  A channel that cannot write is not waited for, since its backup is the most urgent.
- **Test.** `TestBackupThatFollowsAnotherHoldsNothingThatExpiredMeanwhile` fails without the wait. Both cases pass (real).
- **Cost.** A backup starts a few commits later, or after a whole backlog of trimming.
