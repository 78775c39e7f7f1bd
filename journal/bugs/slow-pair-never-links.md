# Two members with a round trip of 4.5 s never linked

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** No link and no message in 90 s (real).
- **Cause.** The answering end forgot a handshake after 4 s, and the dialler's proof came later. The dialler also gave a new link only 2.7 s to answer. Timeouts stretch with measured round trips, and there were none yet.
- **Fix.** Each copy of the hello renews the handshake. A new link's pings do not count for as long as its dial took, up to 9 s.
- **Tests.** `TestAPairLinksOverARoundTripOfSeconds`, up to 7 s; case `connectivity/slow_pair_links`: the message came after 16 s.
- **Cost.** A link that never answers after a long dial is dropped up to 9 s later. Stamps cannot measure a round trip of over 8 s.
