# A phone never learnt that its NAT's mappings were short

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** With mappings of 20 s and one channel whose creator was off, keep-alives stayed 27 s apart (real).
- **Cause.** Any packet to the introducer called the trial off, and a channel with no anchor asks for a roster in every round.
- **Fix.** Packets in the round's first second do not spoil the trial. A trial that later ones spoil counts as a miss, since not knowing is no proof of a long mapping.
- **What failed.** The first half alone passed its Go test and failed the case: dials and rosters between rounds still spoilt some trials, and the four misses came too late.
- **Tests.** `TestAChannelThatAsksForRostersDoesNotHideAHastyNAT`, `TestANodeThatNeverLeavesItsIntroducerAloneDoesNotTrustItsNAT`; case `connectivity/keep_alive_adapts_to_nat_timeout`.
- **Cost.** A node that talks to its introducer in four rounds running, as over a busy relayed link, sends keep-alives up to three times as often for two hours.
