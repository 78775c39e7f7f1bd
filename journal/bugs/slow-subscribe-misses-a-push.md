# A message that was kept during a slow Subscribe was never pushed

- **Found by** a tester, which was a model. The phone's line failed for 70 s during the call. It then succeeded, and the message from that time got no push.
- **Cause.** A keeper took a date that was over a minute old for a wrong clock, and had the phone date the subscription anew. If the call ended first, a sleeping node did not go on trying.
- **Fix.** A slow call tries once more with the time at which it began, by the keeper's clock, and says how long it has waited. An owed subscription goes on while the node sleeps.
- **A wrong guess.** The first form kept the new date and sent the wait beside it. A keeper that learnt the subscription from a sibling did not get the wait, and it was the one that pushed.
- **Tests.** `TestASlowSubscriptionIsOwedWhatWasKeptMeanwhile`, and the case `subscriptions/slow_subscribe_misses_no_push`. The judge now says for each missed push whether `Subscribe` had returned, and still counts it.
- **A tester of the fix** found that a sleeping node then polled for ever, in a paused channel or at a fleet that had lost the channel. It now stops in both: `TestASleeperDoesNotGoOnSubscribingToAPausedChannel`, and the case `subscriptions/sleeper_falls_silent_when_its_fleet_has_lost_the_channel`.
  It also found that the push was still lost if another device with the same key had subscribed meanwhile, since the serial must then be later than that one's. A keeper now also dates the debt by the wait:
  `TestASlowSubscriptionIsOwedItsPushesBesideAnotherDeviceOfItsKey`, and the case `subscriptions/slow_subscribe_misses_no_push_beside_a_tablet`.
- **With a fast clock** the stale serial looked fresh, so the phone was never asked how long it had waited. A keeper's answer now says how far back pushes are owed, and a call that began 2 s or more before that tries again with its wait.
  Each further try overstates the wait by a margin that doubles, or a line with a round trip of 3 s would try for ever. To repeat every slow call would need no new field, but would double the calls of an overloaded fleet.
  The tests are `TestASlowSubscriptionIsOwedItsPushesWhateverThePhonesClockSays`, which failed without the fix, and the case `subscriptions/slow_subscribe_with_a_fast_clock_misses_no_push`. The cost is two or three bytes in the answer, which earlier phones ignore.
