# New keepers pushed a message that was two hours old

- **Found by** a model acting as tester, at bd7c819 (`cases/pushes/new_keepers_push_no_old_message.py`).
- **How it showed** (real). It came two or three times while the keepers were replaced.
- **Cause.** A copied message arrives when it is copied. And a sibling never said "pushed" to a keeper whose table was still empty.
- **Fix.** A sibling that has pushed everything tells the age of its last entry. That counts once its rows are copied.
- **Test.** `TestRefilledKeepersPushNothingOld`, seen to fail.
- **Cost.** One read of the log for each such answer.
