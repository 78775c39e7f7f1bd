# A start that failed or was slow let an answer pass its question

- **Found by** a model acting as tester, on real nodes (`cases/order/question_precedes_answer_after_failed_open.py` and `order/question_precedes_answer_after_slow_start.py`).
- **How it showed.** Damage took a question that the app had read. The member answered at once, and a third got the answer first, although the asker was in reach a second later.

| Cause | Fix | Test, which fails without it |
| --- | --- | --- |
| An open cut the log, and then failed. Only its memory knew of the cut. `Join` of a channel that is set aside opens twice, and forgot it too. | The settings note the cut | `TestOpenThatFailsAfterCuttingTheLogDoesNotForgetTheCut`, `TestJoinOfAChannelThatWasSetAsideDoesNotForgetACut` |
| The 5 s for the neighbours counted from before the files were read | A start reads all channels' files, and then takes the time again | `TestSlowStartUsesUpNoWait` |

- **Cost.** After such an open, a member that has never sent waits for every member that it knows, and not 5 s.

## A crash forgot it too

- **Found by** a model, by reading, and then shown on the simulated disk.
- **Cause.** The start cut the log, and only the first commit stored the recovery. A kill or a power loss in between left files that looked whole.
- **Fix.** The store tells its owner before it changes what shows the loss, and the settings note the cut then. The stored recovery replaces that note.
- **Test.** `TestCrashAtAnyStepOfAStartDoesNotForgetACut` crashes before each disk operation of a start. It fails without the fix.
- **Cost.** A start that cuts the log writes the settings once more.

## So did a full disk

- **Found by** a model, by reading.
- **Cause.** If the settings could not be written, the log was cut all the same, since the channel must open. A crash before there was room then forgot the cut.
- **Fix.** The note draws on the reserve. If it still fails, the files stay as they are, and the log takes nothing new until it can be cut, as when a remnant has no room.
- **Also found.** A cut of a running channel wrote its note into the settings as they were at the start, so a crash just then undid later changes. It now amends the stored ones.
- **Test.** `TestCrashOnAFullDiskAfterACut`, which fails without the fix.
- **Cost.** After such a start, the whole log is scanned once the disk takes writes again.
