# One channel held up the summaries of all the others

**Found by** a tester, which was a model, on real nodes.

**How it showed.** After a user had accepted an invite whose sender was asleep, each call of `Summaries` took its whole 30 s, also after restarts.

**The cause.** The call waited for its slowest channel, and that channel waited for some member to say whether it had keepers. A channel whose fleet was down did the same.

**The fix.** A channel with no sign of keepers gets as long as the others take, or one second. Once any summary has come, the call waits 5 s for each next one. The channels that are left get `ErrNoKeepers`.

**The test.** `TestAnUnansweredInviteHoldsUpNoSummary` and `TestADeadFleetHoldsUpNoOtherChannelsSummary`. In `cases/previews/summaries_wait_for_no_channel_without_keepers.py` the call now takes 1.0 s.

**The cost.** A channel whose keepers are over 5 s slower than all the others' gets an error in place of a late summary. `Channel.Summary` still waits for as long as its context allows.
