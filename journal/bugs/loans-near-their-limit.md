# Loans misbehaved near their limit

- **Found by** a model acting as tester, after 54205fb3 (`cases/quotas/lender_stops_uploading_just_under_limit.py`).
- **How it showed** (real). With 18,000 expired lines wished for, an idle holder uploaded 75-81 MB in 40 s. After 22,000, nothing more was lent (`quotas/overloaded_keeper_goes_on_lending`), and a photo that came in parts was not kept (`quotas/photo_is_kept_by_overloaded_keeper`).
- **Cause.** A branch was lent from its top, so the keeper had to hold the cites of all of it. It asked again for what it had emptied to make room, kept loans that no wish needed, and held parts among them.
- **Fix.** [Loans begin at the bottom](../loans-from-the-bottom.md), and parts have their own room.
- **Test.** `TestLendingEndsWhileTheBorrowerStaysAway`, `TestABranchOfAnyLengthIsLentOnce` and `TestLoansDoNotCrowdOutThePartsOfADeposit`, all seen to fail before.
- **Cost.** Beside 64 MB of loans, a keeper may hold 32 MB of their parts, and 32 MB of deposits' parts. The loan call has a new number, so phones and keepers from before this change do not lend to or borrow from later ones.
