# A gap from an earlier wake was never denied, so no search began

- **Found by** seed 9109 of `skein-lab fuzz --brief`, and seed 91740029 of `--brief --tunnels`, each at about one timing in ten. All figures are simulated.
- **How it showed.** In the first, a phone kept 17 messages parked for 1,600 s before it searched for what they waited for. In the second, a phone took 900 s to ask for a loan.
- **Cause.** A brief waker searches and borrows only for IDs that two keepers have denied. It asked them only after a look and a read, all in one wake. In the tunnel that took longer than the wake.
  In the first seed, the keepers were full and the look ended without those messages. We did not trace why the later question was never put there.
- **Fix.** Outside a crowd, a wake asks for the gaps that it begins with along with its first look. The first seed's last delivery then came after 504 s at the timing that had failed. The second's came after 324 to 613 s at nine timings.
- **Test.** `TestAGapFromAnEarlierWakeIsAskedForBeforeAnyKeeperHasAnswered`, seen to fail.
