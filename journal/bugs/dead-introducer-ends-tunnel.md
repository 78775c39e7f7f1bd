# A dead introducer ended a tunnel on another host

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A member that was linked through the tunnel dropped it, and stayed blocked (real).
- **Cause.** In a quiet channel only a server's answer proved a tunnel.
- **Fix.** A tunnel stays while its own server answers a ping and no better way is found. A node that hears nothing over UDP also goes back to its last tunnel if that opens.
- **Tests.** `TestATunnelOutlastsItsServers` fails without the fix. `tunnels/outlasts_dead_introducer_on_other_host` passes (real).
- **Cost.** Such a node shows `tunnel` with an error, and not `blocked`.
