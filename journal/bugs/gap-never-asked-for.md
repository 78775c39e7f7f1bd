# What was given up as history never came, though its holders returned

- **Found by** a model acting as tester, at 027ec258 (`cases/gaps/skipped_history_is_not_taken_for_trimmed.py`).
- **How it showed** (real). Dan kept 30 days, or was on his first catch-up (`gaps/first_catch_up_fills_skipped_history`). For 40 s he met only Bob, who had joined from now. He gave up 20 confirmed lines by himself, and lacked up to 19 of them while linked to two holders. That needed no fault, and bd7c819 does it too.
- **Cause.** Members asked again only for gaps that seemed never to have spread. The others counted as gone for good, on the word of whoever was in reach. Equal heads then hid them.
- **Fix.** A member asks each new neighbour for what it has given up by itself, and fetches the ancestors [a stretch at a time](../refilling-gaps.md).
- **Test.** Seen to fail before: `TestWhatWasGivenUpBesideANewcomerComesOnceItsHolderIsBack`. With our first fix: `TestAGapThatTurnsUpPushesNoNewerMessageOut`, `TestAGapThatTurnsUpInPartIsNotMissingAgain`.
- **Cost,** by the code. Up to 256 questions to each new neighbour. History comes late that would have stayed out, and each stretch counts as a gap.
- **Left.** Dan still gives the lines up first. Some members [were left out](refill-left-members-out.md) at first.
