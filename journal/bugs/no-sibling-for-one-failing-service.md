# No sibling stepped in when one push service failed for one keeper

- **Found by** testers, which were models. Cat's service answered 503 to the acting keeper alone, and she got no push in 100 s. With 403, a mention waited for 74 s.
- **Cause.** A keeper kept one state for all services, and each success at any of them reset it. For mentions, its own pause after a refusal passed for a wait that the service had asked for.
- **Fix.** One rule, `backoff.stuck`, serves both kinds: an endpoint has failed for 4 s, and its service has asked for no wait. The keeper names such subscribers in its answer to its siblings, and the next seat pushes to those alone.
- **Not chosen.** The keeper could say that it is not pushing at all, which needs no new field. But a large channel always has a dead endpoint, so every member would be pushed three times. Keeping the state for each host has the same flaw under a wildcard.
- **Tests.** `TestASiblingPushesOnlyToTheDeviceThatTheFirstKeeperCannotReach` and `TestASiblingPushesMentionsBesideAKeeperThatIsRefused`, and the cases `pushes/sibling_pushes_where_one_service_refuses_a_keeper` (5 s, real) and `pushes/mention_is_pushed_beside_refused_keeper` (5 to 13 s, real).
- **Cost.** An endpoint that is dead for all is now tried by all three keepers. A sibling of the seventh release steps in only when all services fail.
- **A tester of the fix** found three gaps, of which two were regressions. A service that answered one keeper with `Retry-After: 1` for ever kept the siblings out, so a wait now counts only while it lasts, and only from 4 s.
  The third seat left the rows to a second of the seventh release, which ignores them. And no sibling asked about a push that was owed with no news, as after a pause.
  The cases are `pushes/sibling_pushes_where_a_keeper_is_asked_to_retry`, `pushes/sibling_pushes_what_a_resumed_phone_is_owed` and `upgrade/third_keeper_pushes_beside_an_old_second`.
- **A later tester** found that a service which answers one keeper with 429, as a limit by address does, kept the siblings out for as long as mentions came. Each retry renewed the wait before a sibling saw it end. The seventh release pushed after 8 s.
  Only the first wait now binds the siblings. `TestASiblingPushesWhereTheFirstKeeperIsAskedToWaitAgain` failed without that, and the case is `pushes/sibling_pushes_where_one_keeper_is_throttled`.
  Such a push still takes a minute, since FCM asks for that of a whole project. A service that goes on throttling gets three posts for each endpoint and wait, where it got one.
