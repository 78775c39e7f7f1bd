# A lagging keeper called itself abreast between two fetches

- **Found by** a model, when `cases/keepers/rollback_is_noticed_beside_lagging_keeper.py` failed once on a crowded machine.
- **How it showed** (real). A rollback beside a lost folder went unreported, and a `Sync` by keepers lacked kept messages.
- **Cause,** as a scripted test then showed. When a keeper had fetched some old heads, the sibling's newer ones got a fresh grace of 0.3 s. One poll in that time made the refilling keeper store that both its siblings were abreast.
- **Fix.** A debt stays overdue if its last heads took over a second.
- **Test.** `TestAKeeperThatHasPaidOnlyAnOldDebtStillLags` fails without the fix.
- **Cost.** None beyond that of the rule itself.
