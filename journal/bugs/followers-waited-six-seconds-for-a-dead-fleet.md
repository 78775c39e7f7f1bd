# Followers waited 5 to 7 s when their fleet died

- **Found by** the project's own runs of `scenarios/peak-asleep-outage.toml`. A tester, which was a model, confirmed it.
- **Cause.** Each step waited for the one before, and each began with a timeout. A follower tried three mirrors before it asked the seats. It then linked as in a quiet channel, nobody stood for election until an author had complained, and the new carrier rationed the waiting messages as if they had been written offline.
- **Fix.** See [the design](../the-fleet-dies-and-returns.md).
- **Tests.** `TestFollowersHaveANewCarrierSoonAfterTheFleetDies` and `TestAFollowerWhoseOwnLineWasDownGoesBackToTheFeed` each failed with its rule taken out. `TestAnOrphanStandsOnceANeighbourHasLostTheSeatsToo` and `TestAFollowerWhoseKeepersFailIsNotReturning` cover the election and the hand-over,
  and `TestFollowersDoNotTakeAFleetThatIsJammedForDead` guards the other side. The case is `keepers/followers_go_on_through_an_outage`.
- **Cost.** A follower whose radio is down for 0.7 s now dials for a moment. With outages of 300 ms on average at every phone, the p99 wait rose from 1.29 to 1.37 s, and the share of wasted bytes from 7% to 9% (simulated, one seed).
