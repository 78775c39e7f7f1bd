# A recovery waits for members that have left, if only the introducer still names them (open)

- **Found by** a model, in the simulator, while it tested [another fix](bug-rejoin-forgets-holders.md). ccc9f58 has it too.
- **How it shows.** Thirty members leave a small channel within an hour. A restored node then refuses sends for the ten minutes of the test, with the only other member online. `GiveUp` ends a recovery.
- **Cause.** A recovery waits for the members that the mesh has heard of, as from an introducer, which lists a leaver for an hour. A roll names only the last 24 leavers, so nobody says that the earlier ones have gone.
- **Why it stays.** To ignore such names would let a retry post twice where one is a holder that is off. A neighbour remembers 512 more leavers, but says so only to a roll that names them as staying, and that would put a name on its own roll if it had never heard of it. A frame that only asks would cure it, and was not built.
- **Test.** `TestRestoredLeaverThatHearsOfLeaversFromTheIntroducer`, an expected failure.
