# A process that never lived for two seconds never trimmed

- **Found by** a model reading the code of bd7c819, and then shown in the simulator.
- **How it showed.** After 100 runs of 450 ms, a member that keeps 50 KB, or one minute, had all 300 KB of 17 minutes.
- **Cause.** The app gets a second to read each entry, and every start began that time again.
- **Fix.** While only that time holds a limit up, a new run stores it every 200 ms. Entries go once their runs add up to 2 s.
- **Not chosen.** To go by the entries' dates needs no write, but would trim at the start what a crashed app never had a chance to read.
- **Test.** `TestAProcessThatNeverLivesForASecondTrims`, seen to fail before. It also checks each entry's second.
- **Cost.** A field in the settings, and up to ten writes of them after a start that finds a channel over its limit. Runs of under 200 ms still count for nothing.
