# `WaitKept` said yes for a message that no keeper had

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** All keepers lost their folders, and the author attached again. `WaitKept` succeeded, and a reader synced without the message (real, 2 of 2 runs).
- **Cause.** Stored receipts were dropped only when the fleet was replaced.
- **Fix.** An attach asks the keepers for the last kept message. If two lack it, or two answer a visit that they do not have the channel, the receipts are dropped and the messages deposited again.
- **Tests.** `TestKeptEndsOnceAMemberLearnsOfALoss` fails without the fix. `fleet_operations/kept_holds_after_accept_loss` passes (real).
- **Cost.** A repeated attach takes one more round trip. If another member has attached again first, stored receipts stand, and the author's next visit deposits what is lacking.
