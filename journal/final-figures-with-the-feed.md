# What did the feed and the keepers' fronts gain and lose?

[docs/performance.md](../docs/performance.md) has the figures. This entry names the commit of each.

| Figures | Commit |
| --- | --- |
| Goodput, and catching up | ab9cb656 |
| A keeper, but for resumed wakes | 95d2d3da |
| Resumed wakes, and the channel of 50 | 15d94db9 |
