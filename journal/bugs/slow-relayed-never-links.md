# A member that needed a relay never linked over a round trip of 4 s or more

- **Found by** a model acting as tester, after the [same fault on direct links](slow-pair-never-links.md) had been fixed.
- **How it showed.** With a round trip of 5 s and no loss there was no link, and no message, in 150 s (real).
- **Cause.** Both ends forget a handshake 4 s after its last hello. A direct dial is repeated every 0.4 s, which keeps it alive. A relayed one is repeated only by a roster, so each welcome found its dial gone.
- **Fix.** If the roster took 2 s or more to come, the dial's hellos are a third of that apart, up to 2 s. They keep the handshake alive at both ends.
- **Tests.** `TestAPairLinksByARelayOverARoundTripOfSeconds`, up to 7 s, and the case `connectivity/slow_relayed_pair_links`.
- **Cost.** After an outage the first roster also seems slow, so a lost hello of that one dial is repeated later.
- **What failed.** Keeping every relayed handshake for 10 s. It passed the case, and failed two stories of the mesh in 3 of 24 seeds, against none before. A dial that lingers counts as a link on its way.
