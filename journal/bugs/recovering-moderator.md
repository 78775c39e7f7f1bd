# A restored moderator voided a post that it had itself confirmed

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A revocation or a mute succeeded while the status said `recovering` (real).
- **Cause.** No call read that part of the status.
- **Fix.** It is a reason for `ErrPartial`.
- **Tests.** `TestARecoveringModeratorLowersNobody`; case `moderation/recovering_moderator_voids_no_confirmed_post`.
- **Cost.** During a recovery a lowering takes `Keep`.
