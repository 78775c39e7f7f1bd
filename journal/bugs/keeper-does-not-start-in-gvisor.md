# A keeper with two cores did not start in gVisor

- **Found by** a tester, which was a model. The keeper exited with `address already in use`.
- **Cause.** It set `SO_REUSEPORT` on its first socket after the bind. Linux allows that, and gVisor fixes a socket's flags at the bind.
- **Fix.** The first socket only proves that no other server has the port. The keeper then closes it, and binds all its sockets with the option set. To go on with one socket after a failed bind would have left such a keeper one front.
- **Tests.** The case `fleet_operations/keeper_starts_in_gvisor`, on Debian's `runsc`, and `TestNoPortWasBoundBeforeItSharedItsAddress`. Both failed without the fix. The Go test checks only the mechanism, since Linux does not show the fault.
- **Cost.** The port is free for a few microseconds of a start.
