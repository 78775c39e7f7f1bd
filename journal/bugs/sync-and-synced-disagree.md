# `Sync` succeeded while a message was missing, and `Synced` was true with hundreds parked

- **Found by** models acting as testers, at c127f9f. The second was seen once, and then reproduced in the simulator.
- **How it showed.** `Sync` gave 204 with `missing=1` and `synced=false` (real). The status said `synced` until a gap was reported, which takes 30 s or more.
- **Cause.** Each had a rule of its own. `Sync` looked only at the neighbours' heads, and the status at no parked message.
- **Fix.** Both go by `upToDate`: a round has ended, the member is not catching up, its disk works, nothing is missing, and no new message has been parked for 3 s. Shorter waits are ordinary repair, and would make the status flicker. The engine raises an event when that changes.
- **Tests.** `TestNeitherSyncNorTheStatusClaimsMoreWhileAMessageIsHeldBack`; case `sync/fails_while_message_is_missing`.
- **Cost.** `Sync` fails on a failing disk, and waits for a branch that the stream has yet to take in.
