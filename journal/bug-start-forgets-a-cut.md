# A start that failed or was slow let an answer pass its question

- **Found by** a model acting as tester, on real nodes (`cases/bugs/failed_open_forgets_cut.py` and `slow_start_uses_up_wait.py`).
- **How it showed.** Damage took a question that the app had read. The member answered at once, and a third got the answer first, although the asker was in reach a second later.

| Cause | Fix | Test, which fails without it |
| --- | --- | --- |
| An open cut the log, and then failed. Only its memory knew of the cut. `Join` of a channel that is set aside opens twice, and forgot it too. | The settings note the cut | `TestOpenThatFailsAfterCuttingTheLogDoesNotForgetTheCut`, `TestJoinOfAChannelThatWasSetAsideDoesNotForgetACut` |
| The 5 s for the neighbours counted from before the files were read | A start reads all channels' files, and then takes the time again | `TestSlowStartUsesUpNoWait` |

- **Cost.** After such an open, a member that has never sent waits for every member that it knows, and not 5 s.
- **What is left.** A crash between the cut and the first write of the settings forgets it all the same. That is from reading, and was not run.
