# An answer passed its question if a power loss and damage both hit the last record

- **Found by** drawn seed 9700820 at da6d04e, 1 of 5,500. It was shown only in the simulator.
- **How it showed.** An app read a question, and its phone lost power 2.3 s later. The record rotted. The app answered as soon as the node was back, and members got the answer first.
- **Cause.** The mark of a commit is made durable only by the next sync. Past the mark a bad record passed for a torn write, so the log was cut and no recovery began. The same mistake needed no power loss at a member that had never sent: no cut of its log began a recovery.
- **Fix.** Only a file that ends inside a record shows a tear. Any other bad end may have been read, so it begins a recovery, at every member: sends are refused until it has compared with its neighbours, which gets 5 s.
- **Tried.** A second sync for the mark. It doubles every commit's wait for the disk, and the four tests that count syncs or their time failed. It would not help a record that has lost its ID either.
- **Tests.** `TestSendFollowsALastRecordThatWasDamaged` and `TestAnswerFollowsAQuestionWhoseWholeRecordWasDestroyed` fail without the fix. `TestOnlyARecordThatIsCutShortIsCertainlyTorn` guards the other side.
- **Cost.** A power loss that leaves a hole in the log costs that wait and a new folder mark, and the status blames damage. A member that has never sent now waits after damage like any other.
- **Left.** If no holder of the question was in reach for those 5 s, the answer still passed it. That is [fixed too](offline-answer-passes-lost-question.md). With the [heads synced](../notes-are-synced.md), this rule and its cost apply only to a folder that has no such note.
