# A prompt welcome stalled a member from now for 34 s

- **Found by** a model acting as tester, at 6ded60e4 (`cases/from_now/prompt_welcome_is_read_promptly.py`).
- **How it showed** (real). All history had expired, and a member wrote just after the newcomer linked. It read nothing for 34 s, and reported a false gap. bd7c819 does the same.
- **Cause.** A log that was empty at the meeting gave no trimmed IDs with its cut, but only its present heads. The welcome had replaced the head that it cites.
- **Fix.** It gives them unless it has trimmed since.
- **Test.** Seen to fail before: `TestAWelcomeAfterExpiredHistoryReachesAMemberFromNow`.
