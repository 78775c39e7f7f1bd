# A ready keeper served no owned channel after two siblings had failed

- **Found by** a model that tested the fixes to keepers' readiness, which had caused it (`cases/keepers/ready_keeper_serves_owned_channel.py`).
- **How it showed** (real). Two keepers failed together, and one returned. Neither that nor the third served owned channels, though the third said ready.
- **Cause.** A keeper that had lost touch wanted word from both siblings.
- **Fix.** One whole sibling is enough for a keeper that is ready in this run. What the two kept meanwhile is on both.
- **Test.** Seen to fail before: `TestAReadyKeeperIsInformedByOneWholeSibling`.
- **Left.** It could miss a ban if it was cut off, that sibling was rolled back, and the other is down.
