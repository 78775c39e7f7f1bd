# Behind a TCP balancer, a tunnel reached the server's private network

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** An ordinary invite sent 11 to 13 datagrams to a private service, and all members shared one address's quota (real).
- **Cause.** The balancer's private address was taken for the member's. So was a proxy's, if it wrote `address:port`.
- **Fix.** A private peer counts as one only if it has dialled a private host. A forwarded address may have a port.
- **Tests.** `TestAMemberBehindABalancerReachesNoPrivateAddress` fails without the fix. `balancer_opens_private_network` passes (real).
- **Cost.** A changed client behind a balancer can still name a private host, which that test marks as expected to fail. Barring private addresses for all would end tunnels within private networks. A private server must now be able to look up its own name.
