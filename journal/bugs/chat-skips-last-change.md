# The chat skipped a change at the log's end

- **Found by** a model acting as tester, at 027ec258 (`cases/chat/exit_0_has_printed_last_change.py`).
- **How it showed** (real). From a pipe it exited 0 without a post that a moderator had restored, if its first contact took over 3 s.
- **Cause.** It stopped reading at the last entry's index, which a change after that entry shares.
- **Fix.** It reads until a page is empty, or passes that index.
- **Test.** Seen to fail before: `TestTheRestIncludesAChangeAtTheEndOfTheLog`.
