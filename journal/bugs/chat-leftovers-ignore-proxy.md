# Lines saved in another folder were not sent through the proxy

- **Found by** a model acting as tester, at bd7c819 (`cases/chat/leftovers_are_sent_through_proxy.py`).
- **How it showed** (real). Behind `--proxy`, later chats exited 0 and the line stayed in `chat-2`. By reading: one folder that could not send also held up all after it.
- **Cause.** The other folders were opened with options of their own, and the loop ended at the first failure.
- **Fix.** One function makes the options. The loop goes on, and does not wait for a folder that is banned or stranded, or whose disk fails.
- **Test.** Seen to fail before: `TestLeftoversAreNotSentRoundTheProxy`, `TestAFolderThatCannotSendHoldsUpNoOther`.
- **Cost.** Offline, each folder with leftovers delays a start by 3 s, up to `--wait` in all.
