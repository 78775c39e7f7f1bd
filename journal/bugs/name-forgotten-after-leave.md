# After its last channel was left, an introducer's name was not looked up for 30 minutes

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** Leave, read the status, join with the same introducer: no neighbour in 90 s, in 4 of 4 runs (real).
- **Cause.** Two places kept what was known of a name. Reading the status dropped its addresses from one, and the other still held that it had just been looked up.
- **Fix.** A name with no answer on record counts as doubted, so it is looked up within a second, whoever dropped the answer.
- **Tests.** `TestANameIsLookedUpAgainAfterItsLastChannelWasLeft`; case `connectivity/introducers_name_is_looked_up_after_leave`.
- **Cost,** by the code and not measured. One more look-up of the name.
