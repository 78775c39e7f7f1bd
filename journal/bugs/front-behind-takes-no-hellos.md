# A front that stayed behind began no session

While 1,800 phones joined, a slowed keeper made no handshake for 10 s. Its front dropped every hello while its socket was over 100 ms behind, and the phones' repeated hellos and probes kept it behind.

Such a front now takes a bounded share of hellos, and phones send fewer probes. [The entry on storms](../storms.md#what-only-real-processes-showed) has the figures.

`TestAFrontThatStaysBehindLetsAPhoneIn` in `internal/front` failed before the change.
