# An attachment hung for a minute after a move between IPv4 and IPv6

- **Found by** a tester, which was a model. The photo came after 61 s, in both directions and with both versions of HTTP.
- **Cause.** A silent connection was given up only if its peer's route began at another address. The new network had no route to that peer, which passed for a dead spot.
- **Fix.** With no route to the peer, the connection is given up if the machine has any other route to the internet. The photo now takes 4 s (real). With no network at all it still waits, since the same address may return.
- **Tests.** `TestARequestLeavesAConnectionWhoseIPVersionTheNewNetworkLacks`, and `cases/attachments/photos_come_after_a_change_of_ip_version.py`.
