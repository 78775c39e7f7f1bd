# A carrier that is cut off trims what its unspread bundle cites (open)

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** In 4 of 4 runs (real, at 7242112), and in 1 of 10 of the audit's `trimmed-absent`. Nothing is lost.
- **Cause.** By reading: a hold keeps what the member's unconfirmed messages cite, and its unproven bundle, but not what that bundle cites.
- **State.** No fix has been tried. The hold should cover those cites too.
- **Test.** `cases/bugs/cut_off_carrier_trims_cites.py`, which is expected to fail.
