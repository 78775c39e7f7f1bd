# Refilled keepers stopped naming a side branch that had expired

- **Found by** seed 48 of `--brief`.
- **How it showed.** A phone never got 20 expired messages, and was told of no gap (simulated).
- **Cause.** A keeper named a head that had expired at its sibling only while its own log was no higher.
- **Fix.** It stores the 16 latest such heads, and names each until its log cites it.
- **Tests.** `TestAClientHearsOfAnExpiredSideBranchFromRefilledKeepers` fails without the fix.
- **Cost.** None.
