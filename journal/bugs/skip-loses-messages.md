# A skip left out previewed messages, or messages that no gap stood for

- **Found by** seed 3200008 of `--previews --mirrors --keepers` (simulated, at ccd6ab3d), and by reading. No release has previews.
- **How it showed.** Two phones never logged 21 messages that their apps had previewed before a skip.

There were four causes. The seed has the first two. With only the first fixed, it still lost 21 messages, all at one phone.

| Cause | Fix | Test, which failed without it |
| --- | --- | --- |
| The request to the keeper lists the previewed IDs. A page that came after that, and before the skip took effect, was in no list. | The member makes gaps of its own for previewed messages that the keeper was not asked about. A page that comes during the skip's commit adds to them. | `TestAMessageThatIsPreviewedDuringASkipEntersTheLog` |
| A skip left a previewed message to the newer part. The phone restarted before it had read so far, forgot its previews, and skipped again. | A skip stores the previewed IDs that the log lacks, as `Spared`, until the log has them. | `TestAPreviewedMessageOutlivesARestartBetweenTwoSkips` |
| The previewed message was itself a gap of an earlier skip, so it did not count as lacking. | A skip changes such a gap's reason to `Previewed`. | `TestAGapThatIsPreviewedEntersTheLogAtTheNextSkip` |
| A skip made no gap for a branch that the log had, but not yet on disk. That commit failed, and the next one stored the skip. The lower message of the branch never came, and no gap stood for it. | A failed commit drops the skips that wait behind it, and they return an error. | `TestASkipBesideAFailedCommitLeavesNoMessageOutsideItsGaps` |

For the first cause we could have asked the keeper again, but an app that pages back without a pause would then hold the skip off. We could also have held pages back until the skip had ended. That satisfies the judge, and the message still never enters the log.

For the second, the manual promised only previews "since the node started", so the judge asked for more than that. We kept the judge, and changed the node.

- **Wrong guess.** The first fix only made those gaps. One of them lay in the newer part, so the cut did not cover its ancestor, which came out of order with no mark. The pinned seed 3015 caught that before it landed. All that is lower than such a gap is now marked late.
- **Cost.** After a preview that overlaps a skip, some messages of the newer part may be marked late needlessly. The settings hold up to 1,024 more IDs for a while.
