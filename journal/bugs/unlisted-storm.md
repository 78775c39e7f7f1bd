# Past 8,192 channels a node registered without end

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** A node in 8,200 channels sent 8,227 registrations a second (real).
- **Cause.** A member for which there was no room got the next free rank, which keeps changing. A node takes a changed rank for a restart of the introducer, and renews all its channels.
- **Fix.** Such members all get one rank, `Unlisted`. Equal ranks also tell a node that two addresses are one introducer, so that rule leaves this rank out.
- **Tests.** `TestAnUnlistedMembersRankDoesNotChange`; case `connectivity/node_past_listing_limit_stays_quiet`: 8 a second.
- **Cost.** None.
