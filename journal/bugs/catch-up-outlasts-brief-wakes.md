# At high loss a brief waker's catch-up can take over 40 minutes (partly open)

All figures are simulated. With wakes of 1.5-3 s and up to 34% loss, seeds 50084 and 56001683 of `skein-lab fuzz --brief` ended with 146 and 346 deliveries lacking, at 62f71eb1.
The phones were still making slow progress. Both seeds are in `TestSeedsThatHaveStrandedBriefSleepers`.

## A keeper took itself for busy, for good (fixed)

In seed 56001683 the keepers have trimmed the history, and a phone borrows it from other sleepers. It got about 20 messages a minute, and we had blamed the short wakes. The seed then passed or failed by timing.

A log of the phone's calls showed that nearly every answer was empty, though the keeper held the bundles. The keeper said that it was busy while its budget was unspent. It counts as busy when over a second's worth of bytes
waits to be sent, and that count stood at 1,982 from the seventh minute on. This seed's keepers have 15 kbit/s, so a second's worth is 594 bytes.

The count included what sessions had *received*. A session keeps its last segments until their parity comes, and a sibling's session lasts for good. We first guessed that the bytes were left from a cancelled upload, but a request that has begun is always finished.

The count now has only answers that wait to be sent. The seed settles after 1,286 s. It took 1,637 s at aa13b6f9, and did not settle in 2,617 s just before the fix. `TestAnIdleSessionHasNothingWaitingToBeSent` covers it.

## Cold starts with no fleet (open)

In seed 50084 the phone has no fleet, so each cold start loses what it has parked. Noting parked bundles in channels without keepers has not been tried. The seed passes only by timing.
