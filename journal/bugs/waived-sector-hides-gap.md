# One bad sector erased a member's reported gaps

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** A member that lacked 850 of 1,001 messages showed no floor, no gap and no error after the first sector of `waived` was zeroed, in 2 of 2 runs (real).
- **Cause.** A small file holds its data twice, but a short one fits one sector. `floor` and `forgotten` had been given a second file for that reason, and `waived` had not.
- **Fix.** It has one too, `waived2`. An older folder gets it at its first start.
- **Tests.** `TestGapsOutlastABadSectorInEitherCopy`; case `disk_damage/gap_is_shown_after_bad_sector`. `TestMemberThatLosesTheRecordOfItsStartDoesNotStartAgain` now deletes both files.
- **Cost.** One more synced file for each give-up.
