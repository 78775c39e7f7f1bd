# An introducer answered one unproven packet with 615

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** A batch of 615 keep-alives, 1,259 bytes with headers, brought 615 datagrams of 17,835 bytes (real).
- **Cause.** Each part of a batch was handled as a datagram of its own. The fuzz test counted payload only, which stayed under the bound. Batched calls were passed on to a third party in the same way.
- **Fix.** Nodes batch only registrations to an introducer, so it takes nothing else in a batch, and stops at the first challenge.
- **Tests.** `TestAnUnprovenAddressGetsOneDatagramForOne`; case `connectivity/introducer_does_not_amplify`.
- **Cost.** After a move, the other channels of a batch register with their next try.
