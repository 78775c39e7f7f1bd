# Which rules can go, so that the protocol has 13,000 lines?

None that we found. `internal/proto` had 17,595 lines without tests at c643660. Writing things once took out about 180, and every rule that we
tried stays. All figures are simulated.

## The method

We put 63 rules, or small groups of them, behind switches in a scratch copy, at c643660 and 5471921. Each of 2,189 runs drew a seed, one of 30 small scenarios with 8 to 400 members, and a random
fifth to half of the switches. So every run bears on every rule. A rule's worth is the difference between the runs without it and those with it.
The standard error is 1 to 2% of the p99 over all scenarios, and 3 to 25% in one. With so many comparisons, only four standard errors mean much. No run broke a promise.

The rules that moved nothing were then switched off together for the stories. Those that passed were really deleted, and scored on fresh seeds.

## Rules that a score needs

| Rule | Without it |
| --- | --- |
| Stripes that come unordered are not ordered | Up to 124% more bytes in small channels |
| Hand-overs along links to a carrier that strangers cannot reach | 137% more bytes among 24 members behind NAT, though a quarter less wait |
| Stripes begin once most of the known links are back | p99 of `sudden` +50%, and of `large` +151% |
| A member that follows a stream watches nobody | A quarter more packets at 1 and 3 messages a second |
| A push stands in for a summary | A quarter more packets at 0.3 a second |
| A lull is longer in a lively channel | 9% more packets at 3 a second |
| The wait before a request is learnt | 5% more bytes in `thin` |
| A second neighbour gets the request too | p99 +9% with outages of 50 ms (three standard errors), on 4% fewer bytes |
| Spare pieces at the end of a catch-up | A restart among 400 takes 43% longer |
| The receiver's window follows delay | 6% more bytes in a herd. [The sender's pacing](rate-control.md) is needed too, so history stays paced at both ends. |
| A message is left to its packed bundle | 4% more packets while a quarter are stuck |
| A request for a bundle that is not here yet is kept | Median wait +5% among eight |
| The carrier measures how full its downlink is | Median wait +22% on downlinks of 2.5 to 3 Mbit/s |
| Neighbours with no upload to spare are asked last | 15% more bytes in `weak-nat` |

The push, the lull and the second neighbour had no test, and now have one each.

## Rules that only a story needs

| Rule | Without it |
| --- | --- |
| A member that is behind watches 16 neighbours | The story of members stuck at one gap fails on 3 of 9 seeds, against none |
| A successor inherits its carrier's stream in the election | The story of false rosters fails on 3 of 30 seeds, against 1 of 80 |
| A cite is asked of the neighbour that sent it | With 200 links and one holder, over ten round trips in place of two. It now has a test. |
| [Six small rules of the rate controller](rate-control.md#which-rules-can-go), and a standby's backoff after it covered in vain | See below |

We deleted the seven in the last row and the successor's, 42 lines in all, and no score moved:

| At e56ffc7 | With | Without |
| --- | --- | --- |
| `worlds groups`, 60 from seed 8000: median, p90, geometric mean | 0.86, 2.04, 0.98 | 0.92, 1.98, 0.98 |
| `worlds quick`, 20 from seed 8000 | 1.48, 3.19, 1.61 | 1.60, 2.29, 1.62 |
| `rush.toml` at 2,000, seeds 901 and 902: p99 in ms | 3,752 and 707 | 743 and 827 |
| `rates` at 200 members | | Within 2% |

But with only the seven deleted, sixty members behind shared queues missed that story's 30 s on 6 of 34 seeds, against 1 of 34. That is weak evidence, and we did not find which
of the seven it is. Three of them act when a queue drops packets, so it is plausible, and the deletion was not committed.

## Rules that moved nothing, and stay

Most of the others showed no effect. They mostly have under 15 lines, and were made for a case that these scenarios lack: a liar, a server, a retention limit, a thin reader, or thousands of members.
Three are worth a second look in a large channel:

- A head waits six round trips before a bundle cites it (25 lines). The error in `large` was 17%, so a real gain could hide there.
- A parent that misses six bundles is shunned. Without that, `harsh` and `rush` send 8% fewer packets, and the median wait of `harsh` is 8% longer.
- A bundle is only offered to a hub in its last hops (5 lines).

## What we guessed wrong

We expected copies and dead code. A search for repeated runs of five lines found nothing of weight, and `deadcode` only what tests use. The three heaps became one, the scheduler's
linked lists became slices, and two loops over frames became one. The size is in the number of rules, and each is worth a few per cent somewhere. So 13,000 lines needs fewer
mechanisms, and gives up some score. The largest untried merge is of the five ways to repeat a frame until a neighbour agrees: summaries, notices, orders, searches and moves.

## A fault that the trials found

One story failed with some switches off. It turned out to fail on 21 of 40 seeds with none off. In a line of ten members, a gap whose holder is far away is searched for and is not missing.
Requests for it were a minute apart by then, and only a missing ID was asked for at once when a neighbour had delivered what follows it. Now every ID that is searched for is (5471921), and the story fails on none of 40.
