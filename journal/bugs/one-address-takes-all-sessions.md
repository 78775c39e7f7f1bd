# One address with no pass could take all of a keeper's sessions

- **Found by** a model, in a search for [the tunnel server's fault](one-address-closes-the-tunnel-server.md) at the other public ports. It was shown with a small table in a test, and not on real processes.
- **Cause.** Any key may open a session, and a full table gives way only where a session has sent nothing since its hello.
- **Fix.** [As at an introducer](one-address-fills-an-introducer.md), an IPv4 address or a /64 may have only as many sessions as there are places left. Only those that have proved their address count, so forged hellos use up nobody's share.
- **Test.** `TestOneAddressLeavesSessionsForOthers` failed without the fix.
- **Cost.** One address, such as a carrier's NAT, gets at most 131,072 sessions at a keeper. No rule by address stops a client that has many, nor one that floods the keeper's CPU.
