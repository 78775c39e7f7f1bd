# A newcomer's message is confirmed by one receipt, though its neighbour knows more members (open)

- **Found by** a model acting as tester, in the check after the fixes.
- **How it showed.** Confirmed at once, with 1 of 4 others holding it, in 3 of 3 runs (real, at 7242112).
- **Cause.** By reading: a receipt counts the neighbour's present links, and not its roll.
- **State.** No fix has been tried. The receipt should count the roll.
- **Test.** `cases/bugs/newcomer_confirmed_by_one.py`, which is expected to fail.
