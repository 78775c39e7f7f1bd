# Judging a carrier by what is delivered

A carrier whose app called `GiveUp` went on to cite what followed the lost message. Everybody else parked its bundles, and it stayed
carrier because they were arriving. The median wait of unrelated messages went from 0.18 to 5.1 s, and 614 of 12,000 sends were refused.
All figures are simulated. A score is the median, the 90th percentile and the geometric mean of the stretch over drawn worlds.

## Who finds out

| Option | Result on four to eight seeds |
| --- | --- |
| Every stream counts only once it is delivered | After a heal the smaller side kept its own carrier until it had the other's branch, for over 3 s |
| The carrier's bundles count once delivered, and authors complain of messages that never come back | Right on half the seeds. On the others the brake had slowed the stream, the carrier promised long waits, and the authors believed it for up to 30 s. |
| **That, and the carrier makes way when two thirds of its authors have had the stream parked for 4 s** | Right on all eight. The median wait is 0.18 s. |

The authors' complaint stays, since it also catches a carrier that lies. A member that is far behind its neighbours counts bundles as they arrive: the
fault is then its own. Authors hand all that their logs lack to a new carrier, published or not.

The brake had been taught to slow down at a gap of over 4 s, and its test had been eased to match. That rule is gone, and the test has its endless gap back.

Since then each author says itself that it is stuck, after 3 s. And a standby that covers takes over only once no bundle of the carrier's has come for a whole
pause, and not at a gap of its own. Under overload beats are lost, and needless takeovers had held the goodput at 374 messages a second; it is now about 470.

Our first fix let the failed carrier come back, since it was still the strongest. Now everybody remembers the last four carriers that were
replaced, and picks them last for ten minutes. That also does the work of two rules against changes that gain nothing.

## What choosing a carrier by cost is worth

Any member could bid for a place in the crew, against a bar in the roster, and standbys bid every second. But a carrier has links to 48 relays, which
already report their uplink and round trip. It now picks its standbys among those, and knows from the link whether they live.

| | `rush.toml`, 500 members with standing links: p99 in ms, seeds 1-3 | Its median | 60 groups | 38 worlds with standing links |
| --- | --- | --- | --- | --- |
| Bids | 1,221 / 735 / 633 | 291-302 | 0.99 / 2.20 / 0.99 | 1.16 / 2.32 / 1.24 |
| **Among neighbours** | 1,094 / 944 / 1,098 | 301-314 | 0.96 / 2.08 / 0.98 | 1.12 / 3.03 / 1.29 |
| The carrier never makes way | 928 / 944 / 762 | 295-318 | | |

The p99 of those runs is the heal's, and the differences are within the spread between seeds. Bids were worth about 10 ms of the median. Making way
shows no gain here either, since the standbys are already the best of 48. It stays for a carrier whose line becomes weak, and for servers.

| Also tried | Result |
| --- | --- |
| Drop the measure of the carrier's downlink, and go by its queue | A carrier with 2 Mbit/s down, 78% full, shows no queue. It stayed on five seeds of six, against three of eight with the measure. Kept. |
| Count in the cost the loss that a member states to its parents | That includes stripes with no parent, and a small channel's carrier is dealt none. Two members passed the place back and forth. The standing now has the plain loss. |

## Which roster a member follows, in format 5

| The new roster | Is adopted |
| --- | --- |
| Is signed by the present carrier | If its term is greater |
| Comes when no bundles are arriving, or the stream has stalled | If its term is greater, or its own bundles are arriving |
| Comes while bundles are arriving | Only once its own do too. The senior of the two stays, unless the other's bundles are 2.5 times as full. |
