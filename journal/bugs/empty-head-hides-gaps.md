# A newcomer never synced, and reported nothing, if the last bundle held only expired messages

- **Found by** drawn seed 92201219, owned and with keepers (simulated).
- **How it showed.** A member went without 93 trimmed messages for ten minutes, with no report, and its round never ended.
- **Cause.** A bundle that repeats expired messages is served without them, and cites them in their place. Here none was left. Two rules then disagreed: `Blocks` opened gaps for those cites, since a round wanted the bundle, while `Needed` looked only behind bundles with new messages, and so closed them again. A single gap got through all the same, which hid the fault from a first story.
- **Fix.** `Needed` also looks behind the bundles that a round wants.
- **Test.** `TestNewcomerReportsExpiredMessagesThatTheLastBundleOnlyRepeats`.
