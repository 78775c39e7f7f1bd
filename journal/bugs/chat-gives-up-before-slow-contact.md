# The chat gave up before a slow first contact

- **Found by** a model acting as tester, at 027ec258 (`cases/chat/saved_line_arrives_through_slow_proxy.py`).
- **How it showed** (real). Behind a proxy that took 3.2 s, three chats left an earlier one's saved line unsent. Likewise a script never heard that its mute had ended (`chat/slow_pipe_learns_of_unmute`).
- **Cause.** Each run gave the first contact 3 s, though a tunnel may take 6 s to open.
- **Fix.** Where a run can do nothing alone, it waits 10 s.
- **Test.** Seen to fail before: `TestSavedLinesWaitForASlowFirstContact`, `TestAMutedPipeWaitsForASlowFirstContact`.
- **Cost,** by the code. With nobody in reach, such a chat starts 7 s later. So does a banned pipe.
