# A leaver deleted what damage had set aside

- **Found by** a model acting as tester. c127f9f has it, and the first version of [the roll](../the-roll.md) had it too.
- **How it showed** (real). Thirty confirmed messages waited in the only holder's remnant, behind a bad sector. It left, and the member that could have unblocked them stayed at 10 of 40, synced.
- **Cause.** The heir answered for the heads of the shortened log.
- **Fix.** While a member has a remnant, a damaged record, a cut to make or a read that fails, it hands nothing on and is nobody's heir. Afterwards it starts again from its new heads.
- **Tests.** `TestLeaverHandsOnWhatDamageHasSetAside`, seen to fail before; case `leaving/damaged_logs_remnant_is_handed_over`.
- **Cost.** A leaver whose damage nobody can mend stays in `Leaving` until the others have left, or until `Discard`.
