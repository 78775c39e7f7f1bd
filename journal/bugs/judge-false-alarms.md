# The simulator's judge raised false alarms

**Found by** fresh drawn seeds with `--no-carriers`, and traced by a model. In each the product had kept its promise.

| Seed | The judge said | What had happened | Fix |
| --- | --- | --- | --- |
| 14101336, 12122461 | A message came before an earlier one | The reader had given up a gap that follows the earlier one, which then came marked late. The judge lists a gap's ancestors at the end of the window, and left out what the app had read by then. | It goes by what the app had when it was told. Such an ancestor is still owed. |
| 14102518 | Three messages were confirmed while no other member had them | They were synced and whole in the other member's log. Two bytes of an earlier record had rotted, one of them unnoticed. The judge opens a copy of the disk, which cut the log there and set the rest aside. | If the running node holds a message, a remnant of a rotten log counts as keeping it. |
| 15009275 | A position became stale without cause | The header and a record of the last segment had rotted, so the log may be cut. A failed sync kept the channel shut at the start, and the judge looked at logs only while a node starts. | It looks whenever a channel opens. |
| 15101158 | Leavers deleted the last copies, though they knew a member that stays | Those that stay had met only the twin of a leaver, and were offline from before that one joined. The judge knows neighbours by their keys. | A phone that has yet to join is nobody's acquaintance: `TestSeedInWhichOnlyALeaversTwinIsKnown`, which failed before. |
| 15108737 | A message was called missing while a member in reach held it | The only holder had slept through an exodus until 3.9 s before. The simulator's look at the disks allows 5 s for that, but the judge's own check of the records knew nothing of that sleep. | Both allow the same: `TestSeedInWhichAHolderHasJustWokenFromAnExodus`, which failed before. |
| 12121544 | A member from now skipped messages that were written after it had linked | Its only neighbour had no start yet, and a wall clock that jumped every 1.4 s. It took each jump for a sleep and linked anew, so the start was that of the last meeting. The judge allows for other faults that replace a link. | It allows for a jump forward too. |

**Tests.** `TestSeedInWhichAReceiptFollowsDamage` and `TestSeedInWhichARunningNodeCutsItsLog` failed without their fixes. The seed of `TestSeedInWhichALateMessageFollowsAGapAtOnce` replays only at ccc9f58, where it fails, and passes with the judge's fix alone. So do 12122461 at 792e4d7, and 12121544 (`TestSeedInWhichAClockPutsAStartOff`) at b8622dd.

**Wrong guesses.** For the second we had supposed that the messages were only unread. The judge already allowed for that. For the last we had taken the jumps for restarts.

**Rejected.** Having a neighbour remember a newcomer's first meeting across links. A member that leaves and soon joins again from now would get all the history between.

**Cost,** by the code and not measured. None to the product.
