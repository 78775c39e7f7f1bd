# A moderator that had just woken muted nobody and erased nothing

- **Found by** a model acting as tester, at 6b24e0a, on real nodes with keepers.
- **How it showed.** A moderator woke for a push and acted at once. A mute returned 204 and left the member a writer for good. A purge returned 204 and erased 0 of 10 posts.
- **Cause.** Both calls went by what the node held. A key whose join it had not seen had no role, so "reader" was drafted as a grant. The purge caught up only if it had neighbours, and a visitor has none.
- **Fix.** Making a key a reader also lowers it, unless it is lowered already. `SetRole` catches up before it decides what to draft. A purge always catches up, and gives `ErrPartial` if it could not, after doing what it can.
- **A wrong first try.** The purge judged "up to date" only after the ban. In a channel of two that bans the only neighbour, so it always failed. It now also counts the moment before.
- **Tests.** `TestAMuteReachesAMemberWhoseJoinTheModeratorHasNotSeen` and `TestAPurgeThatMayHaveMissedPostsSaysSo`. The cases `moderation/mute_reaches_unseen_member` and `redaction/purge_on_waking_erases_or_fails` failed before, and pass.
- **Cost,** by the code. On a node that is not up to date, `SetRole` takes up to 4 s more, also when it raises a role.
- **The same kind, found next.** A moderator that reached only a stale keeper counted as up to date, and its revocation voided three kept messages (`moderation/revocation_ignores_stale_keeper`). With keepers, these calls now need a sync that keepers end: `TestLoweringInAKeptChannelNeedsTheKeepersWord`.
