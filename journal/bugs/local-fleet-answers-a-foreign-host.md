# `skein fleet local --web` gave its pass to a request for another host

**Found by** a tester, as a lead.

**What happened.** A request with a foreign `Host` got `config.json`, with the fleet's pass and the signer's token, and a tunnel that may reach loopback. A web page could get those by pointing its own name at 127.0.0.1.

**The cause.** The server took listening on loopback for proof that the page was its own.

**The fix.** It answers 421 unless the request names `localhost` or a loopback address.

**Test.** `TestALocalFleetGivesItsPassToNoOtherHost`.
