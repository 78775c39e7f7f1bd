# A recovery ended before it had heard from the holder

- **Found by** models acting as testers, at c127f9f, in seven ways.
- **How it showed.** A restored node took a retry for a new message, or wrote before its own earlier one (real).
- **Cause.** It took the lack of a link for the lack of a member. It did not dial the holder, excused one that said goodbye, knew no relayed ones, counted time asleep, and lost its state in a backup made during a recovery.
  Earlier work since that release had cured those by waiting for every known member. That left the members which joined after the backup.
- **Fix.** The known members come from the roll, and a neighbour counts only once it has given its own roll. That brings newer members, and strikes those that have left.
  A backup also stays 40 s for members that nobody names, since those dial it within 37.5 s. So does a member of a crowd. Only time spent linked counts, it adds up across restarts, and a fresh round follows it.
- **A wrong turn.** A tester found that the shipped clients hung while a member was off or had left. We bounded the whole wait by 40 s, and eased four fault tests to match.
  That let a retry post twice whenever the only holder stayed away, so it was undone within ten minutes and the tests were put back. A wrong answer is worse than a wait that `GiveUp` ends.
- **Tests.** `TestBackupWaitsForHoldersThatJoinedAfterIt`, `TestBackupCountsOnlyTheTimeThatItIsLinkedAndAddsItUpAcrossRestarts` and `TestRecoveryDoesNotWaitForAMemberThatHasLeftSinceTheCopy`, beside the earlier ones in `restore_test.go`.
  Cases `recovery_*`, `restores/waits_for_holder_behind_nat`, `restores/sleep_does_not_count_as_waiting`, `backup_during_recovery_*`, `chat/pipe_on_copied_folder_ends`, `api/inbox_sends_after_restore`.
- **Cost.** A backup refuses sends for at least 40 s, and for as long as a known member is off.
- **Left, with no fix possible.** A backup that nobody tells of a newer holder cannot tell that channel from one with no such member, and in that one it must send again: `restores/posts_once_despite_unknown_holder`.
  A key that is retried after `GiveUp`, while its message is not in the log, is a new message for the same reason.
