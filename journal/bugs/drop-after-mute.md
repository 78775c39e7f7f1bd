# `Drop` did nothing after a mute

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The ban got 204, and the post was still shown (real).
- **Cause.** The lists of a key's Lowers add up.
- **Fix.** The call is refused before it signs, and points to `Redact`. So is a `Drop` with a role that may write. A `Keep` that cannot revive its post is reported too.
- **Tests.** `TestACallHasItsEffectAndHarmsNobodyElse`, `TestAModeratorIsToldThatItCannotKeepWhatTheOwnerHasDropped`; case `moderation/ban_after_mute_drops_post_or_fails`.
- **Cost.** None.
