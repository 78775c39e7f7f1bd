# Which messages does a reader mark as overtaken?

**The problem.** [The order after a restore cannot be kept](order-after-a-restore.md), so the promise rests on the mark `Late`. The first marks went by dates alone, and only for a device's own messages after a recovery.
A tester, which was a model, showed three wrong orders with no mark: a snapshot, a slow clock, and another member's message that the restored phone had read. [A reply to a blocked message](bugs/reply-overtakes-a-blocked-message.md) was a fourth.

## No rule is exact

Two things were promised: a message that comes after its successor is marked, and no other is. In each row a reader has the same packets in both histories, and so must break one of the two.

| The message needs the mark | It must not have it |
| --- | --- |
| Hal wrote H, Ann read it, and she was restored and wrote B | The same, but H never reached her |
| Ann wrote A, was restored with a slow clock, and wrote B | She was restored and wrote B. Her original still ran, and wrote A later. |
| A snapshot with a slow clock wrote B after A | B was written first, and a snapshot with a right clock wrote A |
| Ann read H, her disk was put back, and she wrote B before she knew | She was only offline, and H is concurrent with B |

A missing mark tells the app something false, while a needless one only says that an answer *may* be above. So we mark where the second history is itself a restore and is rare. We do not where it is ordinary traffic.

## The rule

`past.Overtakers` picks the logged messages that may have overtaken a new one. The store then walks the new one's ancestors, and marks it unless it follows them. The walk is what allows a rule with no clock:
a suspect that is wrong costs a few reads and no mark. Once a chain has an entry in order, its later ones are no suspects, so ordinary traffic seldom walks. Walks may read 16,384 small bundles at once, and four for each record that is logged.
Past that the dates decide for a device's own messages, and others stay unmarked.

| Suspect | Clock |
| --- | --- |
| The device's resumption, if the new message has another of its marks | None. Only two resumptions are told apart by their dates. |
| The last dated message of the same chain, if the new one is dated earlier, or is the first with no date in a log of up to 64 writers | Yes |
| A restored device's resumption, if the new message is dated before the restore, and its chain is new to the log or the device gave up waiting | Yes |

## What lost

The counts are simulated, unless marked.

| Option | What happened |
| --- | --- |
| Mark each other member's message that is dated before the restore | The dates of a burst lag behind the clock, so a member that kept chatting had its live messages marked. Drawn seed 910000 showed that. Hence the test for a chain that is new to the log. |
| No dates between two resumptions | The newer one was marked at members that had both in the right order. Two existing stories failed. |
| Mark both branches of a chain that has resumed | 34 of the 200 runs of `TestDrawnRetries` marked a new message that came in order. Without it 7 do. |
| A walk of at most 512 bundles, with no mark past that | A tester found that a forgotten message behind 700 lines of another member lost the mark that it had had (real). |
| A suspect that the log lacks counts as trimmed if it is low | One that a failed commit had dropped passed for that, and its predecessor was marked when it came again. Two drawn seeds showed it. |
| Its place in the log decides instead | Five of 2,000 fresh seeds, and three that CI replays, then had needless marks. A suspect now counts as trimmed only if both its height and its place allow that. |
| "All its deps are marked or older", with no walk (on paper) | One marked resumption makes every later message marked, for good. |
| Each first message after a start says that it may be a snapshot (on paper) | Nearly every message of a phone would, and each reader would write a file for it. |

**A wrong guess.** The earlier entry said that a snapshot needs the end of every chain, across trims. The last 256 chains are enough for any channel that is no crowd, and they can wait for a segment to close, since a start reads the open ones.

## What is still unmarked

Most of these could be marked only together with ordinary messages, which is why they stay open. `TestForgottenMessagesThatStillLackAMark` and `TestAllThatARestoredPhoneHadSentOrReadIsMarked` expect to fail on the first three.

| Unmarked | What a mark would also hit |
| --- | --- |
| Another member's message that a snapshot or plain copy had read | Every message that is concurrent with one written offline |
| Another member's message, if the restored phone's clock is behind its date | The first message of every later newcomer that writes before its first `Sync` |
| A device's own, if a snapshot's clock is behind, or the forgotten message itself began an earlier recovery | The new messages of every snapshot, at each member that has the forgotten ones |
| A message that a carrier packs into one bundle with the message that overtakes it, or whose ancestors the reader has trimmed. Both are from reading the code. | The first needs only more work. For the second, a device's own are still marked by their dates. |
| Another member's message after disk damage, or in a channel of over 48, since the node has then asked only its neighbours | All that sleepers had written offline |
| Another member's messages that have no date, unless an earlier one of that chain is marked, and a snapshot's own in a crowd or in the middle of a stream | Every message in flight |

**Cost.** A lookup in a map for each message that is logged, and up to 256 rows in memory for each channel. One more small file is written when a segment closes. A device that has recovered adds 8 to 13 bytes to its messages for 30 days.
The time that this takes was not measured. A member that has given nothing up can now see the mark on a message that was only concurrent with a restored phone's.

A node can also take itself for a restored one with no restore, if a copy of its disk brings back a message that it had dropped after a failed write. Its notice then causes needless marks, which the judge does not allow.
Drawn seed 302001769 showed 169 of those once, and no longer gets there. No test shows it.

The test `TestAMessageIsMarkedThoughItsOvertakerIsTrimmed` dropped the store's ledgers without raising its watermark, which no store does. It now raises it too, and checks the same mark.
