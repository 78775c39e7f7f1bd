# An interrupted `skein chat` dropped lines with status 0, or called a sent line unsent

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** SIGTERM while a pipe looked for a member gave status 0, and the line was gone. SIGTERM while sending said "line 62 was not sent" of a saved line, in 8 of 10 runs (real).
- **Cause.** The signal was taken for the end of the input, and it cancelled a `Send` whose commit was under way.
- **Fix.** An attempt that has begun finishes. After a signal, a line that waits in the pipe makes the chat exit 1 with "line N was not sent, nor any after it". Only a definite refusal is called "not sent"; after any other error the line "may have been saved".
- **A wrong guess.** We first failed every pipe whose input had not ended. An existing test showed that an idle pipe, with all its lines confirmed, exits 0 at a signal, and programs may rely on that. The chat now waits 1 s for a line to show.
- **Tests.** `TestInterruptedPipeSaysWhereItStopped`, `TestPipeThatIsInterruptedBeforeItsFirstLineFails`; cases `chat/exits_0_only_if_line_is_confirmed` and `chat/line_called_unsent_is_not_sent`.
- **Cost.** An idle pipe takes 1 s longer to stop, and one that waits for a recovery up to 10 s. A second signal ends it at once.
