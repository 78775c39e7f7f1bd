# A second skip left out a message that the app had previewed

- **Found by** the simulator's judge, once it demanded previewed messages after a skip (seed 95000122 of `--previews`, before any release).
- **How it showed.** An app previewed a message of height 5 and skipped twice. The message was reported as a gap, and never entered the log.
- **Cause.** The first skip reached height 6, but did not cover that message's branch. The second took everything under the first one's height for skipped already, and so gave the message up as unwanted.
- **Fix.** A skip asks for every previewed message above what the member has trimmed, and above its start from now.
- **Cost.** A message that was previewed from skipped history enters the log at the next skip, marked late.
- **Test.** `TestWhatWasPreviewedBeforeASkipEntersTheLog` failed without the fix.
