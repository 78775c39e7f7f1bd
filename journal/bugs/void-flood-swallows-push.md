# A purged flood swallowed a good message's push

- **Found by** a model acting as tester, at bd7c819 (`cases/pushes/message_after_purged_flood_is_pushed.py`).
- **How it showed** (real). The sleeper got no push in 60 s.
- **Cause.** Only the last 32 entries were searched. And a reminder was of one message, so it ended when that turned void, although it stood for earlier ones.
- **Fix.** The search passes over any number of void entries. A reminder is of all that the device has not come for.
- **Test.** `TestVoidMessagesHideNoPushAndNoReminder`, seen to fail.
- **Cost.** A keeper reads the flood once more. The search for a second author ends after 1,024 messages of the first.
