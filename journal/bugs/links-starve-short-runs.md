# Links starved the feed in short runs on a thin line

- **Found by** a tester, which was a model. In 25 runs of 2.5 s on 96 kbit/s, a phone received 975 KB and got none of two messages of 60 KB. Its own long message was never kept either.
- **Cause.** A node that was opened awake linked to its keepers at once, and the links took the line. A node that was opened asleep did the same for good, once one disturbed wake had stored that its keepers sent only a trickle. Only the end of a look cleared that, and no look ended.
- **Fix.** A node that is opened awake begins with a visit, and links once it has caught up. The stored finding lapses when two keepers answer, and a wake that has linked because of it cannot renew it. The three cases take 6, 5 and 8 to 15 runs (real).
  The last still failed in 1 run of 12 after that: the links made two sessions seem dead, and the finding was stored anew. So keepers that have answered the look no longer count as silent, and no phone links while a keeper sends it a backlog. It then passed 20 runs of 20.
- **Tests.** `TestLongMessagesPassAThinLineInRunsThatStartAwake`, `TestTheFindingThatTheKeepersDoNotServeLapsesOnceTheyAnswer`, `TestKeepersThatHaveAnsweredALookAreNotRememberedAsSilent`, `TestAPhoneDoesNotLinkWhileOneKeeperSendsItsBacklog`, and the cases `short_wakes/long_message_*_runs_that_start_awake` and `long_message_arrives_after_one_bad_wake`.
- **Cost.** A node that is opened awake links a round trip later, or about a second later if its keepers are dead. Beside keepers that really trickle, only every second short wake links at once.
