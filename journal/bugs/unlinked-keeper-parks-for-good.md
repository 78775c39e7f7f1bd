# A keeper with no links leaves a message parked (open)

- **Found by** seed 820452 of `--keepers --owned`, the only failure in 500 fresh ones. It fails at 802e5e08. It passes at 027ec258 and 51ec6e97, probably because the run takes another course: nothing was done about it.
- **How it shows** (simulated). After bans, revocations and two changes of the list, one keeper is ready, has no neighbour and one message parked, and stays behind. Its siblings have logged that message, which the judge does not count as kept.
- **Cause.** Not traced. A guess is that the message waits for its author's record, which a keeper asks for only on a link.
- **Test.** `TestASeedInWhichAKeeperNeverLogsAnUnkeptMessage`, which is marked as expected to fail, but no longer shows the bug.
