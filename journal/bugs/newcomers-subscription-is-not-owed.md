# A newcomer's subscription did not count as owed

- **Found by** a model acting as tester, at 027ec258 (`cases/subscriptions/newcomers_subscription_works_or_is_owed.py`).
- **How it showed** (real). A sleeping node joined and subscribed. The call said that the channel has no fleet, `Owed` was 0, and no push came.
- **Cause.** A member takes its fleet only from a neighbour, and counted debts only to a fleet that it had.
- **Fix.** The subscription counts while the invite names keepers, or the join is not over. The error says to wake the channel. Subscribing at the invite's keepers was not built, since the channel may have another fleet by then.
- **Test.** `TestANewcomerOwesItsSubscriptionBeforeItHasMetTheKeepers`, seen to fail.
- **Then** another model found that under loss the fleet's name can come after the first sync (`subscriptions/newcomer_subscribes_before_it_knows_fleet`). It now counts for as long as `Subscribe` would wait for that. `TestANewcomerOwesItsSubscriptionWhileItMayYetHearOfAFleet`, seen to fail.
