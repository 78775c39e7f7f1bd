# After a short cut, a server vouched for a log that lacked a confirmed message

- **Found by** a model acting as tester, at 0fe3b940. The manual had it as a limit.
- **How it showed.** An always-on member was cut off for 5 to 25 s, in which four phones confirmed a message and slept. A fifth phone's `Sync` then succeeded by `neighbours` without it (real, 5 of 5 runs).
- **Cause.** The server knew of a cut only if it had lost its introducers, and a cut between two keep-alives left no trace. After a longer cut it vouched again in 40 s, whether or not the holders had come back.
- **Fix.** An author leaves a [notice](../notices.md) of its confirmed message at the introducers. A member that lacks a noticed message believes no witness, so its `Sync` finds a holder or says `nobody`.
- **Tests.** `TestAServerThatMissedAConfirmedMessageAssuresNobody`, `TestACutOfASecondUnderLinkedWritersIsNoticed` and `TestEitherOfTwoIntroducersTellsOfAConfirmedMessage` fail without the notices. `sync/server_notices_short_cut` passes (real).
- **Cost.** One registration for each post and each `Sync` in a channel with no keepers, and slower calls for 40 s after an introducer's restart. The design's entry has the rest.
