# A catch-up in a tunnel stopped for over a minute if only outgoing UDP was blocked

- **Found by** a tester, which was a model. The seventh release stalls in the same case.
- **How it showed.** A phone's catch-up stopped for 60 to 95 s in 14 of 20 runs, and it sent only probes through its tunnel meanwhile.
- **Cause.** A node keeps UDP for a member whose packets arrive over UDP, such as a colleague behind the same firewall. A keeper's packets on a link counted as that, so the sessions with it went into the block for 40 s at a time.
- **Fix.** For a server that answers through the tunnel, only a probe shows that UDP works. The case `tunnels/tunnel_works_where_only_outgoing_udp_is_blocked` then passed 8 of 8 runs.
- **Test.** `TestAKeepersPacketOverUDPTakesNothingOutOfTheTunnel` fails without the fix.
- **Not explained.** On a policed line the stall came in 4 of 6 runs with [the fix to the window](window-stays-at-the-least-pace.md), and in 0 of 8 without it. Perhaps the phone now links to its keepers more often there.
