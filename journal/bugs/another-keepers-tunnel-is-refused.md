# The tunnel of a server's other keeper, or of a successor, was refused

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Members without UDP stayed `blocked`, where a server ran two keepers or all keepers had new keys (real).
- **Cause.** The certificate had to be for the seat's key, and only that key answered a probe.
- **Fix.** Any keeper's certificate opens a tunnel at a keeper's address, and the answer to the fleet's inquiry proves one too. Taking only keys on the list would not serve a successor or a newcomer.
- **Tests.** `TestASuccessorsAnswerProvesATunnel` fails without the fix, and `TestAKeeperShowsItsKeyOrAnAuthoritysWord` now expects that handshake. `tunnels/reaches_keeper_without_own_tunnel` and `tunnels/successors_tunnel_is_accepted` pass (real).
- **Cost.** Someone on the path can pose as such a tunnel. It sees sealed packets and their addresses, as it would over UDP, and is asked for no names.
