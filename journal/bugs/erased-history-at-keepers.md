# Seed 131 reported a loss that was the simulator's

- **Found by** a drawn seed, 131 with `--owned --keepers`, at 00d65edb (simulated).
- **How it showed.** A member that joined from now at 19 s "lost" eight messages written at 5-6 s.
- **Cause.** Such a member is not owed what its first neighbours had before its join. These were keepers, and the simulator knew a keeper's messages by their texts. All eight had been erased before the keepers got them.
- **Wrong guess.** The seed passes at bd7c819, so I suspected the new dating of starts.
- **Fix.** The simulator also looks at a keeper's disk by ID, as it does for phones. With that change alone the seed passes.
- **Test.** `TestSeedInWhichKeepersHoldErasedHistory` pins the seed. It failed at 00d65edb, but later changes moved its timing, and it no longer needs the fix.
