# Four ordinary set-ups opened no tunnel

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A member stayed `blocked` if a name's first address was silent, behind NAT64, with a TLS proxy named by its address, or if the server's hosts file had its own name at loopback (real).
- **Cause.** The first address took all of a dial's time. TCP ignored the NAT64 prefix. The proxy's certificate was checked as the keeper's. The server found no address to tell.
- **Fix.** Addresses share the time. Dials use the socket's prefix. The proxy has its own TLS. Loopback stands for the machine's own addresses.
- **Tests.** `TestAProxysCertificateIsCheckedAsItsOwn` fails without the fix. `TestATunnelIsDialledThroughNAT64` and `TestANameForLoopbackStandsForTheMachine` cover new code. `tunnels/tries_every_address`, which has no Go test, `tunnels/works_behind_nat64`, `tunnels/works_behind_tls_proxy` and `tunnels/works_when_host_calls_itself_loopback` pass (real).
- **Cost.** A dial gets to a name's first three addresses. A server behind NAT with such a hosts file still has no public address to tell.
