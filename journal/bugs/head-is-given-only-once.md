# A phone never gave keepers a head again that they had lost

- **Found by** `skein-lab fuzz --brief`, seed 57040873, soon after 027ec258.
- **How it showed** (simulated). After `accept-loss`, three phones lacked a confirmed message for good, while its holder synced in every wake.
- **Cause.** A visitor remembered which heads it had deposited for as long as its process lived.
- **Fix.** It forgets them when the keepers' view changes.
- **Test.** Seen to fail before: `TestAHeadIsGivenAgainAfterALoss`.
- **Cost.** After a change of seats, one deposit for each head that keepers do not name.
