# A seat could move while a keeper that stayed lacked something

- **Found by** a model, by going through [all that a fleet reports](../what-a-fleet-reports.md).
- **How it showed** (scripted). A drain was called safe while a keeper that it needs was damaged, stuck, or copying after a restart. The one that goes may then have the last sound copy.
- **Cause.** The check asked only whether each disk had ever been ready.
- **Fix.** It refuses in those states too, after asking again for 2 s.
- **Test.** `TestNoSeatMovesWhileAKeeperThatStaysLacksSomething` fails without the fix.
- **Cost.** A refusal takes up to 2 s longer.
