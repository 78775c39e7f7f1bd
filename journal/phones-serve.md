# How much can phones give each other?

With three keepers, phones must send most of the largest channel's bytes. All figures are simulated unless marked.

| Build | `bench/scenarios/sleepers.toml`: line share p50 / p10 | Live p99, s |
| --- | --- | --- |
| The feed, with one helper at a time | 0.034 / 0.011 | 14.0 |
| Slices, a learnt rate, and requests that wait for offers | 0.133 / 0.091 | 11.9 |
