# A recovery waited for members that have left, if only the introducer still named them

- **Found by** a model, in the simulator, while it tested [another fix](rejoin-forgets-holders.md). ccc9f58 has it too.
- **How it shows.** Thirty members leave a small channel within an hour. A restored node then refuses sends for the ten minutes of the test, with the only other member online. `GiveUp` ends a recovery.
- **Cause.** A recovery waits for the members that the mesh has heard of, as from an introducer, which lists a leaver for an hour. A roll names only the last 24 leavers, so nobody says that the earlier ones have gone.
- **Not chosen.** To ignore such names would miss a holder that is off. A frame that asks neighbours about leavers helps only while one remembers them.
- **Fix.** A member that deletes its copy sends a withdrawal that says *deleted*, and repeats it until it is answered. No roster names it again. The nonce alone proves it, since the phone may have moved. The entry stays until the next sweep, or a withdrawal that overtook the member's relayed farewells would stop them.
- **What is left.** The repeats end with the process, and a node that has not registered since its start has no nonce. The entry then expires within 65 minutes, as before.
- **Tests.** `TestRestoredLeaverHearsOfNoLeaversFromTheIntroducer`, which was an expected failure, and `TestALeaverIsUnlistedThoughItsFirstWordsAreLost`.
