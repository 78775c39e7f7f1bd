# One address with no key closed the tunnel server to everybody

**Found by** a tester.

**What happened.** One address asked for 4,400 tunnels. It got its 256, and left the refused connections open. Every new client was then cut off before TLS.

**The cause.** The tunnel used the HTTP server that was made for the node's API on loopback. That holds 4,096 connections, has no share for each address, and refuses the newest. Stalled handshakes or bodies did the same, and so did connections to the signer and to the metrics' listener.

**The fix.** On those three listeners a connection too many now ends the oldest one of the address that has the most. A quota for each address would not do, since behind a balancer all clients have one address. A refused tunnel also closes its connection.
The node's API still refuses the newest, since its oldest connections are the app's streams, and it listens only on loopback.

**Tests.** `TestHeldConnectionsShutNobodyOutOfTheTunnelServer`, `TestAFullPublicServerEndsTheOldestConnectionOfTheGreediestNetwork`, and `cases/tunnels/refused_address_does_not_close_tunnel_server.py`.
