# One channel's ban of its fleet left a seat unfilled

- **Found by** seed 40146 of `--attached`, and by a model acting as tester (`cases/fleet_operations/banned_fleet_refills.py`, `fleet_operations/banned_fleet_drains.py`).
- **How it showed** (real). After an owner had banned the fleet, a wiped or new keeper never filled that seat, and a drained one never handed the channel on. The operator's next change was refused.
- **Cause.** A long debt and a leave need a link, and a link needed a role at both ends. A keeper's role is its fleet's.
- **Fix.** Keepers of one fleet link to each other whatever the records say of it. They still serve no phone.
- **Test.** `TestAKeeperRefillsAChannelThatHasBannedItsFleet` fails without the fix.
- **Cost.** A banned fleet goes on copying what it had among its own keepers.
