# `Sync` succeeded without the message of a neighbour that was silent for 3 s

- **Found by** drawn seed 7102857. A model acting as tester had seen the like on real nodes at 15% loss, and the promise was then narrowed to the neighbours that answer.
- **How it showed.** `Sync` returned after 3.1 s, with a neighbour still listed whose messages the log lacked. On real nodes, a neighbour that is out of coverage for 3.5 s does the same.
- **Cause.** A round took 3 s of silence for an answer, or 0.8 s once three others had answered. A quiet link is dialled afresh only after 3.3 s, and ends after 4.2 s. So the round always gave up before the mesh had found out whether the neighbour was there.
- **Fix.** A round waits for each neighbour that it has asked, until that answers or its link ends. If the link ends first, the app's round dials it for 3 s more.
  The member's own work, such as a first join, must not hang on one neighbour that answers pings and nothing else. So a round still ends after 10 s, but then does not count for `Sync`, and another follows.
- **Tests.** `TestSeedInWhichSyncMeetsADeadLink`, two scripted ones in `reconcile/sync_test.go`, and the case `sync/does_not_pass_silent_neighbour`. Drawn scenarios now demand the messages of eight neighbours, not three.
- **Cost.** With a neighbour that has just vanished, `Sync` takes about 7 s, not 3. It fails while a neighbour that it has asked stays linked and never answers. A model acting as tester saw it fail for 45 s beside a neighbour with a queue of 20 s, at a member that lacked nothing (real).
- **Wrong guess.** We had put the seed down to loss. The neighbour had been wiped, so it had no keys for the link, and was the only way to the other half of the channel.
- **A second cause,** which the stricter check then found in seed 164. A member from now publishes nothing until it has its start, so its answer left out its own messages, and passed for whole. It now says that it has more, by a flag that no first page of an answer had, and `Sync` waits for it.
  Naming the messages would have made every round wait for them, also those of two newcomers that need each other's answers to start. The test is `TestTheAppsRoundWaitsForANeighbourThatMayNotYetNameItsMessages`.
- **What stays.** A round asks eight neighbours at most, since a server has thousands. Nobody can answer for a member that is out of reach.
