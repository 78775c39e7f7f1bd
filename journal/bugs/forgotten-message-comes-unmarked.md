# A restored member's forgotten message came after its successor, with no mark

- **Found by** testers, which were models. Ann was restored while the only holder of her last messages was off and unknown to everybody else. She wrote again. When the holder returned, every other log had the older messages after the newer one, and none was marked `Late`.
- **Cause.** That order [cannot be kept](../order-after-a-restore.md). The mark was missing because a reader could not tell such a message from a concurrent one of a second device with the same key.
- **Fix.** A device's first message after a recovery is dated, and carries an extension with the first folder mark that the device had. Each reader stores that, and marks the device's messages that are dated earlier, or have no date.
- **Wrong guesses.** The first form went by the author's key, with the rule of `Status.Overtaken`. It set false marks in 7 of about 300 drawn seeds. A snapshot that is put back repeats heights, so a date must decide where there is one.
  That left 2 of 400, both with a second device. The dates of a burst are consecutive and lag behind the clock, so a second device that kept chatting had all its lines marked. Hence the device's first mark.
- **Tests.** `TestOwnMessageThatAnUnknownHolderBringsAfterALaterOneIsReported` was an expected failure. `internal/store/resumed_test.go` has kills, sealing, two restores from one backup and a second device. The case is `restores/forgotten_message_is_marked_late`.
  The three checkers of marks now allow one if the reader has had a later message of the same author. That is still a fault of order unless the author had forgotten the earlier one.
- **Cost.** Four bytes and a date in one message, and one more small file at each reader, which is written once for each restore. Keepers can see that a device has recovered.
- **Later.** A snapshot, a slow clock and another member's message were still unmarked, and [the rule was replaced](../which-messages-are-late.md). The cases are `restores/snapshot_marks_what_it_overtakes` and `restores/slow_clock_hides_no_late_mark`.
  A further tester found that a reader marked nothing if it had joined from now after the device's first message, or had got that one erased. The device now repeats the extension for 30 days: `TestAReaderThatStartsAfterARestoreMarksWhatWasForgotten`.
  Another found no mark behind a long chat of others, nor on a snapshot's messages that have no date: `TestAForgottenMessageIsMarkedAfterALongChatOfOthers`.
  Nor was there one for a phone that had rejoined under the seventh release, since no notice tied its mark to its device. A notice now names the former mark too.
- **A side find.** A record marks all its messages up to a height. So another author's message was marked too if a late one in the same bundle followed it (1 of 1,500 drawn seeds). All messages up to that height are now logged one by one.
- **A tester of the fix** found three regressions within a quarter of an hour. None was released.
  A preview sorted every page that had a late entry, and left the positions in place, so going on from the middle skipped and repeated messages. [It no longer sorts.](sorted-preview-has-false-positions.md)
  A second device that the seventh release had made resumed under the original's first mark, so the original's offline messages were marked. It now derives a mark from its line.
  After a restore with the clock a day ahead, and a second with a right clock, all new messages were marked. An author now dates nothing before a resumption of its own that its log has.
  The cases are `previews/positions_hold_beside_a_forgotten_message`, `upgrade/older_second_device_is_not_late` and `restores/late_marks_outlast_a_wrong_clock`. A clock that is behind still hides the mark.
  It also found that 260 of 300 lines of a quick writer came unmarked. In a stream they have no dates, and the first rule marked those only up to the height of the new message. A device that has resumed now dates all that it writes, so any undated one is older.
