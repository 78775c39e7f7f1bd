# One bad sector of the log stranded messages that were whole in the outbox

**Found by** a model acting as tester, on real nodes: `cases/disk_damage/outbox_outlasts_loss_of_log.py`.

**How it showed.** An offline author sent a burst and then five more. One sector of its log went bad. All 37 messages were whole in both files of the outbox, yet five never left.

**Cause.** The author had packed the burst into a bundle, and the next message cited that. The messages had three copies, but the bundle had one, and no other member had it yet.

**Fix.** The outbox keeps a copy of each bundle that the node makes of its own messages, and of each fold of heads, until those messages are confirmed (`internal/store/wrapper.go`).
It is written before the entry that cites it, so that entry's sync covers it. After damage the record is mended from the copy, or the bundle is delivered again.

| Thought through, and not built | Why not |
| --- | --- |
| Cite the messages and not the bundle | They would arrive, but the bundle would stay a head that nobody holds, and fail every `Sync` |
| Pack nothing while offline | A link can be dead for a while before the node knows |
| Store only how to pack it again | That fails once one of its messages has been confirmed |

**Test.** `TestSavedMessagesOutliveTheBundleThatTheirAuthorPacked` damages the bundle, halves the log and deletes it. All three failed before the fix. The case passes.

**Cost.** A burst is written once more to each of the outbox's two files, with no further sync, and held once more in memory, up to 16 MiB.

**Not covered.** A carrier's bundle of other members' messages has no copy, since it is published as it is made. If it reached nobody and is then damaged, what cites it arrives once the apps have given it up.
