# A channel's creator did not try the relay after a restart

- **Found by** a model acting as tester, on real nodes at a80de10.
- **How it showed.** Among four phones behind symmetric NAT, the creator had no link in 6 of 15 runs of 12 s.
- **Cause.** A roster with no seniors ended the asking until the next keep-alive, and the relay is tried only from the third roster.
- **Fix.** It ends the asking only if there is a link. Five runs then synced in 3.8 to 6.4 s (real).
- **Tests.** `TestTheEldestTriesTheRelayAfterEachRestart`, seen to fail before; case `connectivity/restarted_creator_uses_relay`.
