# A reader with a short log answered a gap by reading all of a keeper's history

- **Found by** a model acting as tester, as seed 134400082 of `--size 3 --brief` at 0fe3b940.
- **How it showed** (simulated). A phone that kept 5 KB lacked 458 messages after 40 minutes. Each of its wakes read the same first 17 KB of a slow keeper's log.
- **Cause.** At a gap, a reader of packed bundles moves its position back by 256 records. If its log was shorter, it asked for everything from height 0, as if it had never trimmed.
- **Fix.** It moves back only to the lowest height in its log.
- **Test.** `TestAPositionMovesBackNoFurtherThanTheLogReaches` fails without the fix. At 0fe3b940 the seed needs two changes, and fails with either alone: this one, and leaving a mirror that sends only what the reader has.
- **Cost.** None.
