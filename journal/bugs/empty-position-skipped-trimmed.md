# A phone's empty position skipped trimmed messages in silence

- **Found by** a model acting as tester, at 00d65edb (`cases/api/mobile_empty_position_reports_trimmed.py`).
- **How it showed** (real). An app that had stored no position read 92 of the 301 messages written since its join, with no error.
- **Cause.** Our own fix of a small fault. The docs of bd7c819 called the empty position the start, and it gave `trimmed`. One change mended the docs, and another made it `Start`.
- **Fix.** It gives `trimmed` again, as in Go and over HTTP. The app then goes on from `Start`. This replaces `TestEmptyPositionIsTheStartAfterTrimming`, which asked for the silent skip.
- **Test.** Seen to fail before: `TestEmptyPositionReportsWhatWasTrimmedUnread`.
