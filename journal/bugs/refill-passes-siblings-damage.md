# A refilling keeper passed what its sibling had lost to damage

- **Found by** a model acting as tester.
- **How it showed.** With one sibling damaged and the other off, a wiped keeper said that it was ready, and the only whole copy could be replaced (real).
- **Cause.** It passed any missing ID under a linked sibling's heads.
- **Fix.** That inference is deleted. A keeper with no view passes only what a sibling disclaims, and a damaged sibling insists.
- **Tests.** `TestARefillPassesNothingThatASiblingHasLostToDamage` fails without the fix. `fleet_operations/refill_waits_for_damaged_sibling` passes (real).
- **Cost.** The keeper stays unfilled until a holder is back.
