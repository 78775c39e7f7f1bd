# A member that read a long feed called itself synced on its neighbours' word

- **Found by** a drawn seed, 140700016 of `--mix=false --previews --sparse`. A phone said `Synced` for 20 s without a kept message that all its neighbours had named.
- **Cause.** Its read of the feed had been behind for 45 s. Meanwhile it asked its neighbours for nothing, but their earlier word still stood. Why the read took so long is not traced.
- **Fix.** In the status, the neighbours' word lapses once the feed that replaces them has been behind for 10 s.
- **Test.** `TestSeedInWhichAFedMemberCallsItselfSynced`
