# Leaving a paused channel never looked up its introducer

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** A node that started with only paused channels left one, and its last message stayed unsent for the 90 s watched, in 3 of 3 runs (real).
- **Cause.** Names are looked up only while a channel is awake. `Resume` and `Wake` each told the look-ups so, and `Leave`, which wakes a channel too, did not.
- **Fix.** The one function that puts channels on the network tells them. The two separate calls are gone.
- **Tests.** `TestLeavingAPausedChannelLooksUpItsIntroducer`; case `leaving/paused_leaver_looks_up_introducer`.
- **Cost,** by the code and not measured. A look-up when a paused channel is left.
