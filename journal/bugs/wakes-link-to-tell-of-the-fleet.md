# One wake in a hundred took two seconds

- **Found by** a model that profiled the keepers, at aa13b6f9.
- **How it showed** (real). A wake's p99 in `bench/scenarios/wakes.toml` had risen from 0.25 s to 2.0 s.
- **Cause.** Phones linked to tell absent members of the fleet, since keepers did not know that those members already had it.
- **Fix.** Members register with their keepers. See [registering-with-keepers](../registering-with-keepers.md).
- **Test.** Seen to fail before: `TestAClientLearnsFromTheKeepersThatAnotherHasTheFleet`.
