# What did the fixes after the seventh release cost in goodput?

Nothing that six runs can tell from noise. These are real runs of `bench/cmd/goodput`, with 480 phones and three keepers on four cores of an otherwise idle AMD EPYC, as in [the page on performance](../docs/performance.md#overload).
The old build, 0fe3b940, and the new one, 9b4d357b, ran alternately on the seeds 41, 42 and 43. Every promise held in all twelve runs, and everything arrived.

| | Old | New |
| --- | --- | --- |
| Goodput at about 94,000 offered, thousands a second | 69 / 89 / 85 | 87 / 87 / 91 |
| Goodput at about 275,000 offered | 74 / 84 / 109 | 77 / 82 / 107 |
| Seconds to drain after that load | 31 / 52 / 51 | **57 / 66** / 40 |
| p99 until a send is confirmed at that load, in seconds | 8.0 / 1.9 / 2.0 | 2.2 / **4.8** / 1.7 |

The drain was slower on two seeds of three. The old build's own drains have ranged from 27 to over 115 s, so that decides nothing, and the slow drain is still open.

That build lacked the turns on thin lines. So the runs were repeated with 4eebbec0, which has all the fixes, on the seeds 51, 52 and 53.

| | Old | New |
| --- | --- | --- |
| Goodput at about 93,000 offered, thousands a second | 65 / 82 / 83 | 86 / 90 / **79** |
| Goodput at about 275,000 offered | 73 / 84 / 106 | 84 / 87 / **86** |
| Seconds to drain after that load | 32 / over 70 / 46 | **53** / 50 / **53** |
| p99 until a send is confirmed at that load, in seconds | 10.1 / 2.2 / 6.4 | 1.9 / 1.9 / 4.0 |

The medians differ by under a tenth, but on the third seed the new build had 18% less under overload. The old build's unfinished run still owed 4,952 deliveries, and all other runs kept every promise.
The costs on thin lines, of summaries and of notices are in their own entries.
