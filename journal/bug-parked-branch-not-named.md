# A member that linked just after a loss never learnt of it

- **Found by** drawn seed 12200329 at size 3, at 366cc61. It was shown only in the simulator.
- **How it showed.** A rollback destroyed a message, and four members had parked its followers. A fifth gave it up and delivered them. One that had joined again just before the first report stayed synced, with nothing missing, and never got them.
- **Cause.** No summary names a parked bundle. Only an answer to a `Sync` names a missing ID, and that member had compared before there was one.
- **Fix.** A member that first reports a message which never spread tells its neighbours of the parked heads. They fetch those, and report it too.
- **Test.** `TestMemberThatComesBeforeAReportLearnsOfWhatIsParked` fails without the fix, and the seed passes.
- **Cost.** Up to 16 small frames a link for each such report. `Sync` now fails at that member too, as it does at the others.
