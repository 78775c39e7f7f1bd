# Giving up went on past a parked message that the log had refused

- **Found by** drawn seed 13000412, 1 of 800. It was shown only in the simulator.
- **How it showed.** A copy that was put back gave up 80 gaps at once. One of its own messages, parked among them, came marked late after those that follow it, though no gap stood for it.
- **Cause.** Before each gap, what is parked under it is delivered. The log refused that message for one commit, and the next gaps were applied all the same.
- **Fix.** If the refusal will pass, as for a write of the settings or a full disk, the remaining gaps wait for the commit that takes the message. Other refusals may last until a gap is given up, so they stop nothing.
- **Test.** `TestSeedInWhichTheLogRefusesAMessageBetweenTwoGaps` fails without the fix. A story with two gaps did not, since the refusal needs a recovery that begins just then.
- **Cost.** None in plain use.
