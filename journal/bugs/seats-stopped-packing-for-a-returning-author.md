# Seats kept nothing for 20 s when authors returned with long outboxes

- **Found by** a tester, which was a model, on real nodes, within minutes of the change that caused it. It was never released. Three authors woke with 3,000 offline lines each, and the other members' messages were not kept for 13 to 21 s.
- **Cause.** A seat was to pack nothing while it caught up with [the mesh after an outage](../the-fleet-dies-and-returns.md). It took any high tops among its neighbours for that, and an outbox has a high top too.
- **Fix.** The seat waits only for a stream that a phone carries, and only if it has not been packing. That was not enough, since returning authors can elect a carrier, which doubled the time of `offline_outboxes_merge`. So it now also waits only in the first 20 s after a restart.
- **Tests.** `TestSeatsThatLackOnlyAnOutboxGoOnPacking` and `TestSeatsThatHaveNotRestartedKeepWhatTheyAreBrought`, which each failed before its fix. The case is `load/returning_author_delays_nobody`.
- **Cost.** Seats that were cut off, and did not restart, pack while they are behind. We did not measure that. After a restart, doing so took the worst second from 1.0 to 2.6 s (simulated).
