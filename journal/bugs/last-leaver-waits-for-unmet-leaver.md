# The last leaver waits for a newcomer that it never met, and that has left (open)

- **How it shows** (simulated). Cat joins while Ann is off. Ann starts to leave, hears of Cat from the introducer, and sleeps. Cat leaves. Ann then keeps her copy until `Discard`. Nothing is lost.
- **Cause.** Cat tells the introducer, which deletes her entry at its next sweep. Ann's later rosters lack Cat, just as they would if Cat were switched off and her entry had expired. In that case Cat is owed the last copy.
- **What it would take.** The introducer would keep deleted entries for a time and name them in its rosters, and a leaver would take that as proof. That is an addition to the introducer's protocol, and it helps only a leaver that asks within that time. Not built.
- **Test.** `TestLastLeaverAfterAnUnmetNewcomerHasLeft`, expected to fail.
