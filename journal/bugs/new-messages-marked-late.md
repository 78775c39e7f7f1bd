# A member from now marked new messages late

- **Found by** models acting as testers, at c127f9f. The [stricter judge](judge-excuses-late-marks.md) then found such marks in 2 of 400 drawn seeds.
- **How it showed.** A newcomer's first message, or an absent author's, came marked late although nothing was given up (real). An app that drops late messages lost it.
- **Cause.** Two rules marked everything under a height, for good. One ran when an old message was taken without its cites. The other took a folder of format 1, which has no record of its start, for one that had lost it.
- **Fix.** A message that the borrowed cut has reached needs no such height, since the cut covers its ancestors too. Its cites are no longer followed if the cut names it by its date. A folder of format 1 has the earlier messages in its log, and marks nothing more.
- **A third cause.** The judge then failed 2 of 8 fresh seeds of `forgetful.toml`. A record marks all its messages up to a height, and after a partition a carrier had packed history with a new, lower message. The late ones are now logged alone first. Those two seeds and eight fresh ones (9201 to 9208) then broke no promise, with no false report. Two missed the target for draining an outbox, which was not traced.
- **Tests.** `TestNewMessageInABundleWithLateOnesIsNotMarked`, `TestNewcomersFirstMessageIsNotMarkedLateAfterAnOldCite`, `TestFolderOfFormat1ThatJoinedFromNowMarksNoNewMessage`; cases `from_now/newcomers_message_is_not_marked_late`, `upgrade/format1_from_now_marks_nothing_late`.
- **Cost.** If an author's folder and clock are both set back, its message can pass for history. An ancestor of it that the cut does not cover could then come unmarked. That [happened](clone-before-upgrade-reorders.md), and is fixed in part.
- **What is left.** After a message is given up that no neighbour has trimmed, every lower message is still marked. Nobody knows what the lost one followed, and only a clock could show a low message to be newer.
