# Keepers did not follow the push services' published rules

- **Found by** testers, which were models, with mocks that follow Google's pages. No real service was reached.
- **Every push had a `Topic`.** FCM stores four for a device, and delays all after the first twenty, so four of eight mentions arrived, and one took 127 s.
  Sending none at all was considered. FCM then drops all that it has stored once that passes 100, which a lively channel reaches in 200 s. So only a push that the device can do without has a `Topic`:
  a reminder, or one that follows a push which has brought no visit. In a lively channel FCM may still delay those.
- **A 429 with no `Retry-After`** brought 205 posts to ten endpoints in 30 s. From a service it now counts as a minute's wait, and there are 10 (real). The operator's own gateway is retried as before, since ntfy's limits refill within seconds.
- **One dead host behind a proxy** switched the route for all hosts under its wildcard, which delayed their pushes by 5 s. The route is now kept for each host.
- **Tests.** `webpush/servicerules_test.go`, `TestOnlyTheFirstPushOfAChannelOrAMentionIsOneThatMustArrive`, and the cases `each_mention_outlasts_fcms_four_topics`, `mention_is_prompt_after_a_lively_minute_at_fcm`, `throttling_service_is_spared` and `dead_push_host_delays_no_other_behind_proxy` in `pushes`.
- **The cases' older mock** filed all pushes with no `Topic` under one key, so `promises/mentions_outlive_keepers` and `promises/mentions_meet_other_features` failed. RFC 8030 lets a push replace another only by its topic. The mock now keeps them all, and both cases pass with their checks unchanged.
