# A keeper took an empty sibling's word on bans

- **Found by** the drawn seed 176002153 (`--overrun --owned --previews`), in a model's sweep.
- **How it showed** (simulated). A seat was moving, and a partition left one keeper with only the newcomer. The other two kept a ban under the old list, and the keeper served the banned key for at least 8 s.
- **Cause.** A keeper that had never lost touch took the word of any one sibling. That rests on every kept record being on one of any two folders, which is false if one of the two is empty. A sibling that had lost its folder had the same effect as a newcomer. `KeepsUp`, which keeps a phone's watch open and so lets it say `Synced`, had the same mistake for messages.
- **Fix.** One sibling's word counts alone only if its folder was whole when it spoke, or if the keeper covers for the fenced third. Otherwise it takes both. `Informed`, `InformedUntil` and `KeepsUp` share that rule. The time of the word matters: a newcomer that has just become whole names a ban 0.3 s before the keeper has copied it, so its earlier reports do not count in hindsight.
- **Tests.** `TestTheWordOfAnEmptySiblingAloneInformsNobody` and `TestSeedInWhichAKeeperTakesANewcomersWordOnBans` fail without the fix.
- **Cost.** A keeper that hears only an empty sibling stops pushing, and stops serving owned channels, after 4 s. No `Sync` could succeed by those two anyway.
- **Left.** A sibling that was rolled back cannot tell, and its word still counts alone, as [an earlier fix](ready-keeper-withholds.md) requires.
