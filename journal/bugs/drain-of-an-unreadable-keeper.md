# The drain of a keeper whose reads fail never ended, and did not say why

- **Found by** a tester, which was a model, by reading.
- **How it showed** (real). `fleet drain` said "is handing on 5 channels" until `--wait` ran out, which is an hour by default. The keeper must first have met a failed read: two tries without a reader drained in 2 s.
- **Cause.** A keeper rightly keeps a channel that it cannot read, since it may have the last copy of something. The command counted its channels, and ignored its errors.
- **Fix.** The command names the error. Once all else is in effect, and the count has stood for 15 s, it fails and says that the keeper can be mended or removed.
- **Cost.** None.
- **Tests.** The case `fleet_operations/drain_of_an_unreadable_keeper_ends` fails without the fix, and ends in 17 s with it. `TestADrainSaysWhyAKeeperCannotHandItsChannelsOn` checks the new function in CI.
