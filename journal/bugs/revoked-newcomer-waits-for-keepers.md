# A newcomer with a revoked invite waited for keepers, and got the wrong error

**Found by** a tester, which was a model, on real nodes.

**How it showed.** The node knew that it had no role. Its previews and summaries still waited for their whole deadline, and then failed with `no_keepers`.

**The cause.** The calls wait for a fleet while the member is joining, and a member with no role never stops joining.

**The fix.** They fail at once with `ErrNotAdmitted` if the member has no fleet and its own records bar it. That also holds for `Subscribe` and `WaitKept`.

**The test.** `TestANewcomerWithARevokedInviteIsNotAdmitted`, and `cases/previews/preview_by_revoked_newcomer_is_not_admitted.py`.

**The cost.** None.
