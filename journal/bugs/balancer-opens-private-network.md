# Behind a TCP balancer, a tunnel reached the server's private network

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** An ordinary invite sent 11 to 13 datagrams to a private service, and all members shared one address's quota (real).
- **Cause.** The balancer's private address was taken for the member's. So was a proxy's, if it wrote `address:port`.
- **Fix.** A private peer counts as one only if it has dialled a private host. A forwarded address may have a port.
- **Tests.** `TestAMemberBehindABalancerReachesNoPrivateAddress` fails without the fix. `pushes/private_network_is_closed_behind_balancer` passes (real).
- **Cost.** A changed client behind a balancer can still name a private host, which that test marks as expected to fail. Barring private addresses for all would end tunnels within private networks.
- **A fault of the first fix,** found by a model acting as tester. A private server whose hosts file had its name at loopback took all its members for outsiders, and its tunnels reached nobody (real).
  Such a name now stands for the machine's own addresses, as `TestANameThatShowsNothingIsAsPrivateAsTheMachine` checks. So a balancer still goes unnoticed in front of such a server, if that has no public address.
- **A second attempt** at the changed client. The server now remembers an address that has brought a request for a public host, and takes it for a balancer from then on. The same test fails without that.
  A client that comes before any honest one sends the very bytes of a member inside the network, so no rule can tell the two apart. It gets a dozen datagrams through, whose bytes it cannot choose, unless a Skein node answers.
  Telling them apart takes a setting by the operator, with a default that would end the private tunnels that work today.
- **The third attempt** does that, and deletes both guesses. A tunnel reaches a private or loopback address only if the operator has listed it, with `--tunnel-allow` or in the fleet's signed list.
  No header counts towards that, so a forged `X-Forwarded-For` behind a balancer that ends TLS gains nothing either. The test now asserts both, and was seen to fail on the old code.
  Counting the fleet's list left every case with keepers on a private network unchanged. Only `tunnels/private_tunnel_reaches_members`, an introducer on a private network, needed the flag.
  The cost is that flag, and that direct clients on a private network have no quota for their address.
