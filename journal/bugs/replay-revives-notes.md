# A replay brought back the notes of a channel that was left

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** After a kill and a new join, the node reported a lost outbox, and refused sends (real).
- **Cause.** Removing a note did not cancel it in the journal.
- **Fix.** A scrub also releases the notes that have been removed. Leaving scrubs before it removes its mark. Notes that an earlier build has brought back stay.
- **Tests.** `TestNoReplayBringsBackANoteThatWasRemovedBeforeAScrub`; case `leaving/left_channel_stays_gone_after_replay`.
- **Cost.** One more sync in leaving.
