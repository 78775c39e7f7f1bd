# A backup left out the clock, and a set-aside channel's neighbours

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** A backup was made while the clock was a day behind, and restored with the right time: an age limit of 400 s deleted all 50 fresh messages. A set-aside channel, restored on another machine, never linked. Each in 2 of 2 runs (real).
- **Cause.** A backup lists its files by hand. `clock` says how far the clock was set back, and was not on the list. `.neighbours` was listed only for open channels.
- **Fix.** Both are copied.
- **Tests.** `TestBackupKnowsThatTheClockWasSetBack` and `TestBackupOfASetAsideChannelKnowsWhomToDial`; cases `backups/keeps_age_of_messages` and `backups/set_aside_channel_keeps_its_neighbours`.
- **A wrong turn.** The first draft of the clock's test passed without the fix, since its simulated reboot emptied the unsynced copy.
- **Cost,** by the code and not measured. Two small files more for a channel in a backup.
