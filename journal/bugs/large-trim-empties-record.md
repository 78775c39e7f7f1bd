# One large trim could empty most of the record of trimmed IDs

- **Found by** drawn seed 12300183 with `--overrun`. It was shown only in the simulator.
- **How it showed.** A member reported a gap for a message that it had had only 3,700 entries before the start of its log.
- **Cause.** The record is forgotten a file at a time, and each trim wrote one file. A trim that had been held up wrote most of the record as one, which later went at once: from 7,599 IDs to 2,470.
- **Fix.** A trim writes its IDs as files of under a quarter of the room each.
- **Test.** `TestRecordOfTrimmedIDsStaysNearlyFullAfterALargeTrim` fails without the fix, and the seed passes.
- **Cost.** Up to seven more files and syncs in such a trim.
- **Left.** The record is still bounded, so a cite that is older than it, and that nobody holds, is still a gap.
