# A redaction of an unseen post erased nothing

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A waking moderator redacted a demoted moderator's post, and got 204 (real).
- **Cause.** The Redact did not name the demotion, which the node had not heard of.
- **Fix.** A moderator that lacks a post syncs first. If it still lacks it, and knows another moderator, the call redacts and fails with `ErrPartial`.
- **Tests.** `TestARedactionFindsOutWhoWroteAPostThatItLacks`; case `redaction/early_call_erases_or_fails`.
- **Cost.** Offline, such a call takes 4 s.
