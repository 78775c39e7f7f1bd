# An answer to a preview stayed an orphan after its loss was mended

- **Found by** a model acting as tester, by reading 0fe3b940.
- **How it showed.** If damage took a cite of a saved answer from the log, the node could neither send nor skip until its whole backlog had come, though the cite was back at once.
- **Cause.** An orphan counted until it had entered the log, and an answer to a preview does that last.
- **Fix.** It counts while one of its cites is still lost.
- **Tests.** `TestAnswerToAPreviewIsNoOrphanOnceTheLossIsMended` fails without the fix.
- **Cost.** None.
