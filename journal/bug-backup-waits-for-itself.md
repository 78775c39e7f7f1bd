# A restored node waited for ever for its own later self

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** Every send was refused, with all members online.
- **Cause.** The folder had taken a new member ID since the backup, which a neighbour's roll listed as staying.
- **Fix.** A member with the node's own key that the backup did not know gets only the 40 s, like any that it cannot know.
- **Tests.** `TestBackupDoesNotWaitForItsOwnLaterSelf`; case `restored_waits_for_itself`.
- **Cost.** A second device that joined after the backup, is the only holder and stays away, is not waited for.
