# A clock that was ahead emptied a log with an age limit

- **Found by** models acting as testers (`cases/retention/fast_clock_at_start_trims_nothing.py`). That case restarts the process, and was cured by storing the boot's name. A model that then read the code for the same kind of fault found the three below, and showed them in tests only.

| The clock | Cause | Fix |
| --- | --- | --- |
| is ahead after a reboot, and is soon put right | The first commit deleted by it | Time that only this clock vouches for deletes nothing for 10 minutes, or an eighth of the limit. The file `clock` carries that through restarts. |
| is put right in time, but a quiet channel looks later, or the node is stopped | The time was given back only if a look came within 10 minutes, and in the same run. Otherwise all dates moved back by the whole error. | The first look past the time still counts, and so does the next start |
| is set forward, and the app sends before the next look | That commit trimmed by the new time and the old dates | A trim goes by the time of the last look |

- **Tests.** `TestClockThatIsAheadAfterARebootDeletesNothing` (seven ways) and `TestCommitThatComesFirstAfterTheClockIsSetDeletesNothing` fail without the fixes. `TestWhatExpiredWhileTheMachineWasOffGoesOnceTheClockHasSettled` bounds the wait.
- **An earlier objection** was that a phone which runs for seconds at a time would keep expired text for good. The wait is on the machine's steady clock, which runs on between runs. And a second boot believes the time up to the first one's start.
- **Cost.** What expired while the machine was off can be read for up to 20 minutes after the node's first start: the wait, and then the next look. Windows names no boot, so there each start counts as one.
  Two older tests demanded that deletion in the first instant after a reboot. They now check it 10 minutes later.
- **What no fix can cure.** A clock that stays ahead for longer, or through two boots. The node then has the very inputs of one that was off for that long, which must delete.
  Neighbours' clocks would be a second opinion, but a node may have none, and a member could then delete or preserve another's history by lying.
