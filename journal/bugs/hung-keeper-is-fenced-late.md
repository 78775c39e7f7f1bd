# A keeper whose disk hangs is fenced 3 s later than a dead one (open)

- **Found by** a tester, which was a model. A keeper that it restarted 8 s after a sibling's disk hung waited until that disk came back, although the manual said "over 6 s".
- **How it shows** (simulated). A restart needs no third keeper from 5.5 s after that one's death, but only from 8.5 s after its disk has hung.
- **Cause.** A keeper falls silent once no sync has ended for 3 s. Its siblings fence it after 5 s of silence, which outlasts its lease of 4 s.
- **What was tried.** We fenced after 2 s of silence, by setting `fenceAfter` to that. It is unsafe for the lease, but has the timing of any design that meets 6 s, and it does meet that (simulated).
  With syncs of 6 s at two keepers, one of two real runs then called only 1 of 40 messages kept, and the other 23. The present timing kept 23 and 24.
- **Why it stays.** Five seconds into a sync, a slow disk and a hung one look the same. So meeting 6 s means fencing every keeper whose sync takes 5.5 s, and two such keepers then hold a shard up.
  The manual now gives both times. An operator who waits for `/healthz` everywhere meets this only if the disk has hung within the last 3 s, or at a crash.
- **Test.** `TestAKeeperRestartsSoonAfterASiblingsDiskHasHung` requires 9 s, and is expected to miss 6 s.
