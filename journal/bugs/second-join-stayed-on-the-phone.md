# A visitor's second join never left the phone

- **Found by** a model acting as tester, in 10 of 11 real runs.
- **How it showed.** A reader joined again with a writer's invite, and synced with the keepers. Nobody else learnt of that, so revoking the invite made it a reader again.
- **Cause.** A visit compares all records but the joins. A first join goes through the mesh, since keepers serve no unknown key. A second had no such reason.
- **Options.** Joining the mesh after the call is one line, but a sleep or a restart would forget it. A flag on disk would need a confirmation to clear it.
- **Fix.** A member with a join beside another record shows its papers to the keepers once in each wake, and its `Sync` waits for that. That needs no state, and costs the usual member nothing.
- **Tests.** `TestAClientHandsOverItsSecondJoin`, and the case `moderation/second_join_outlasts_revocation`, which passed 4 of 4 runs.
