# After a restore, the last member to leave keeps its copy until `Discard` (a limit)

- **Found by** a model acting as tester, in the check after the fixes.
- **How it shows.** Everybody has left, and the last stays in `Leaving`. Case `leaving/last_leaver_names_replaced_member`.
- **Cause.** The folder that was restored has never said that it leaves, so a leaver waits for it.
- **The part that is fixed.** It also happened after any recovery from damage, where no second folder exists. See [the first restore](first-restore-waits-for-original.md).
- **Why the rest stays.** No member can tell an original that has died from one that is off, and deleting would lose confirmed messages that the second is owed. [The design](../ids-and-origins.md#why-the-last-leaver-still-waits-after-a-restore) has the argument.
- **Tried.** With a leaver that does not wait for replaced names, the case passed (real). `TestLastLeaverKeepsItsCopyForAnOriginalThatWasOnlyOff` then lost a confirmed message (simulated).
- **Now.** `Leaving` [says whom it waits for](../order-after-a-restore.md#the-last-leaver-after-a-restore), and the case checks that and `Discard`.
