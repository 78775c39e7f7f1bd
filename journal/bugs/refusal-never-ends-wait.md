# A wait for a kept message missed the keepers' refusal

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A linked phone sent under a revoked account. The wait ran out, and gave no reason (real, 3 of 3 runs).
- **Cause.** A change was announced only if it came within a tick, and an answer stores its refusal before that.
- **Fix.** The visitor's progress is compared with what was last announced.
- **Tests.** `TestALinkedMemberIsToldOfARefusalAtOnce` fails without the fix. `quotas/refusal_ends_wait` passes (real).
- **Cost.** None.
