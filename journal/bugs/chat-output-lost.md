# `skein chat` exited 0 although its output had failed

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** An export to a full disk exited 0 in 56 of 200 runs (real).
- **Cause.** The writer's error was read before the writer had ended.
- **Fix.** It is read afterwards.
- **Tests.** `TestOutputThatFailsAtTheEndFailsTheChat`; case `chat/exits_1_if_output_is_lost`, now 0 of 200.
- **Cost.** None.
