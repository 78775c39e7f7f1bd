# One silent client stopped a tunnel server

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** After a crowd of 4,096 had gone, no tunnel opened until that client hung up (real).
- **Cause.** The accept loop wrote it a 429, and a TLS write first waits for the client's hello.
- **Fix.** Such a connection is only closed.
- **Tests.** `TestASilentTLSClientOverTheLimitIsClosedAtOnce` fails without the fix. `tunnels/works_after_rush_of_connections` passes (real).
- **Cost.** None.
