# A skip that was cut short still hid messages

- **Found by** the simulator's [check of cites](../had-owed-or-declined.md), in seed 140700086 of `--previews --sparse`.
- **How it showed.** A phone logged a message without one of its cites, which it had neither declined nor stored as a gap (simulated). The phone had skipped once before.
- **Cause.** A skip writes its cut first, and its gaps and heights after that. The cut was thought to have no effect by itself. But it also covers new, low messages under the height of an earlier skip, and after a crash between the two writes those passed for skipped.
- **Fix.** The old cut is first stored as the limit of what counts as skipped, and that file is replaced or removed last. That alone did not mend the seed, since the next skip took the leftover cut over. So a skip now adds only its own cut.
- **Test.** `TestASkipThatIsCutShortSkipsNothing` and `TestASkipTakesNothingOverFromOneThatWasCutShort` fail without the fix.
- **Cost.** Each skip after the first writes one more cut, and syncs the folder once more. After a crash just before the removal, the member may fetch some of the backlog.
