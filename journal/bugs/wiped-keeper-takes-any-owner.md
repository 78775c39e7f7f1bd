# A wiped keeper took a channel's owner from any member's ticket

- **Found by** a model, while it fixed the keepers' other faults.
- **How it showed.** Only in a scripted test, since it takes a changed client.
- **Cause.** A ticket's owner cannot be proved, and the keeper opened the channel before it had asked its siblings.
- **Fix.** It opens a new owned channel for a phone only once it counts there.
- **Tests.** `TestAWipedKeeperTakesTheOwnerFromItsSiblings` fails without the fix.
- **Cost.** Attaching an owned channel needs two keepers that count.
