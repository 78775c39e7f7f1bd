# Beside full keepers, a brief waker's gaps were denied one at a time

- **Found by** seed 94019154 of `skein-lab fuzz --brief --tunnels`. All figures are simulated.
- **How it showed.** A phone had 39 gaps that nobody could fill. After 40 minutes 13 were left, and it lacked the messages behind them.
- **Cause.** While keepers have no room for a channel's messages, most gaps are only late, since the neighbours are still fetching them. So a visitor had the keepers deny only its lowest gap, which came to about one in a wake.
  A brief waker searches only for what is denied, and a search takes about 25 wakes. The searches therefore ran a few at a time.
- **Fix.** Once a denied gap has outlasted a wake, the phone asks about all its gaps together. The seed's last delivery then came after 755 and 828 s, at two timings.
- **Tests.** `TestGapsThatOutlastAWakeAreDeniedTogether`, seen to fail with 3 of 19 denied, and `TestSeedWithManyGapsBesideFullKeepers`.
