# An answer passes its question if a power loss and damage both hit the last record

- **Found by** drawn seed 9700820 at da6d04e, 1 of 5,500. It was shown only in the simulator.
- **How it showed.** An app read a question, and its phone lost power 2.3 s later. The record rotted. The app answered as soon as the node was back, and members got the answer first.
- **Cause.** The mark of a commit is made durable only by the next sync. Past the mark a bad record passes for a torn write, so the log is cut and no recovery begins. The app learns of it only when it reads, by a stale position.
- **Fix.** None was tried, for lack of time. Syncing the mark of an idle log would narrow the window. Closing it takes a second sync before each read, or refusing sends after every torn write until the member has compared with its neighbours.
- **Test.** `TestSendFollowsALastRecordThatWasDamaged`, an expected failure. After a kill the same damage is handled.
