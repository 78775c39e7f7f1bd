# A restored node called a message that came back confirmed, with no receipts

- **Found by** a model, by reading. `cases/confirmation/needs_three_receipts_after_restore.py` shows it on real nodes.
- **How it showed.** A node was restored from a backup that was older than one of its messages. As soon as one member had given that back, its state was `confirmed`.
- **Cause.** A message counted as confirmed if it was in the log and not in the outbox. The restored outbox had never heard of it.
- **Fix.** Such a message counts as saved until it has receipts, by the outbox's rule. `outbox.Returned` asks about each by itself, 32 at a time and newest first, since they may be on several branches.
  The settings hold the position from which the log may have such messages, so a restart finds them again. That covers a backup, an older copy, a lost outbox and a join after `Discard`, also if the holder turns up after the recovery.
- **Tests.** `lab/sim/returned_test.go`, whose three tests fail without the fix. The case now confirms after 10.2 s of dialling in vain (real).
- **Cost.** A message that was confirmed before the restore reads `saved` for a round trip for each 32 newer ones, or up to 10 s with few members in reach. It is not listed or counted in the outbox.
  A folder that has once been restored asks for receipts of its twin's messages too.
- **Two gaps in that fix,** which its author named and a model later showed in the simulator (`lab/sim/returned_test.go`; both tests fail without what follows).
  - The position was stored just after the log was synced. A crash between the two left the message confirmed, and an older copy unaware of what it is.
    Now the log refuses such a message until the settings are on disk. That delays it by one write of the settings, and for as long as they cannot be written.
  - A message that was followed by over 10,000 returned ones was taken as confirmed, since no outbox holds more. But they may be of several branches or devices, and stranded ones do not count towards that limit.
    Now the log is read on only as the queue empties, and what is unread counts as saved.

| Thought through, and not built | Why not |
| --- | --- |
| Put each such message back in the outbox | There a receipt for one message stands for all before it. Messages by one key may be on several branches, so a message that nobody has could be confirmed and dropped. |
| Ask for one receipt of the newest | It is not the three that are promised, and a restart forgets it |
| Call them saved until the recovery ends | That is no receipt either |
