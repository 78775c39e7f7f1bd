# A full keeper gave the same gaps up again and again

- **Found by** seed 94019154 of `skein-lab fuzz --brief --tunnels`, which had not ended after six minutes, where most take two seconds.
- **How it showed** (simulated). Two keepers each stored about 50 waivers a second, for the same few gaps. Each commit took longer than the last, and the list of waivers grew without bound.
- **Cause.** A waiver takes effect only once the parked messages under its gap are in the log, and the channel's quota had no room for those. The gap therefore stayed open, and each review gave it up again, every 150 ms.
- **Fix.** A member stores no waiver while one for the same gaps has yet to take effect. The two keepers then stored 84 in the whole run.
- **Test.** `TestSeedWithManyGapsBesideFullKeepers`. It shows the fault only by its running time, and only at some timings.
