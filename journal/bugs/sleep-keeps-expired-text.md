# Expired text stayed on a phone that was offline

- **Found by** models acting as testers, at c127f9f.
- **How it showed** (real). A member pasted eight lines, waited for the confirmation and slept, and its age limit took nothing. A former carrier that first set a limit while offline trimmed nothing.
- **Cause.** Its own packed bundles stay until others are known to have them. That was asked later than the messages were, and only under a limit.
- **Fix.** An earlier change asks whether or not there is a limit, and at once while messages are unconfirmed. That cured the second fault, and both cases passed. But a story with delay
  showed that the first passed only because loopback is quick: a second bundle waited for the open proof, and a neighbour kept only the last of the queries that came together.
  Now a later proof may overtake the open one, and a neighbour answers up to four such queries.
  Letting age win would be wrong, since the next message may cite a bundle that nobody else ever had.
- **A fault that this made common.** An old pin, asked of a newcomer from now, made it fetch that bundle and deliver its messages late. A pin now fetches nothing under the receiver's floor.
  `TestNewcomersFirstMessageIsNotMarkedLateAfterAnOldCite` failed on 16 of 30 seeds before the change, on 29 after it, and on none now.
- **Tests.** `TestBurstExpiresWhileItsAuthorSleeps`, seen to fail before; `TestAgeLimitFirstSetOnAFormerCarrierWithNobodyInReach`. Cases `retention/sleeping_node_erases_expired_text`, `retention/age_limit_set_offline_trims`.
- **Cost.** One more query with an author's own, while it packs. A carrier that is cut off in mid-stream still keeps its last bundles until it is back.
