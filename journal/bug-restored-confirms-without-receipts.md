# A restored node calls a message that comes back confirmed, with no receipts (open)

**Found by** a model, by reading. `cases/bugs/restored_confirms_without_receipts.py` shows it on real nodes.

**How it shows.** A node is restored from a backup that is older than one of its messages. As soon as a member has given that back, its state is `confirmed`, although fewer than three others may have it.
It is then on the author's disk and held by that member, and it spreads like any other.

**Cause.** A message counts as confirmed if it is in the log and not in the outbox. The restored outbox has never heard of it.

| Thought through, and not built | Why not |
| --- | --- |
| Put each such message back in the outbox | There a receipt for one message stands for all before it. Messages by one key may be on several branches, so a message that nobody has could be confirmed and dropped. That is worse. |
| Ask for one receipt of the newest | It is not the three that are promised, and a restart forgets it |
| Call them saved until the recovery ends | That is no receipt either. And most of them were confirmed before the restore, so they would go back to saved. |

A full fix needs entries of the outbox that stand apart from the others, and stay so across a restart.
