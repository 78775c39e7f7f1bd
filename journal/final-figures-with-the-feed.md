# What did the feed and the keepers' fronts gain and lose?

[docs/performance.md](../docs/performance.md) has the figures and their methods. This entry names their commits, and has the runs that are not on that page.
Real runs had a 32-core EPYC with no other work, in five series, each on a fresh machine. The aim was one commit for all figures, and there was no time for that.

| Figures | Commit | Took turns with |
| --- | --- | --- |
| Goodput, seeds 301 to 303 ([rows](../bench/results/goodput.csv)) | 4835b346 | aa13b6f9 at four rates, and af7c9761 at two |
| Catching up | 4835b346 | aa13b6f9, twice on the thin line. Its long catch-up took turns with ab9cb656, which also took 13.4 s. |
| Previews and summaries | 4835b346 | |
| The channel of 50, seeds 401 to 403 | 4835b346 | aa13b6f9. cbd3bc4 took turns with 15d94db9. |
| A keeper | 95d2d3da | aa13b6f9 and JetStream |
| Its resumed wakes, 57,000 offered | 15d94db9 | 42f37af3 |
| Its 25,000 wakes beside backlogs | 4835b346 | Nothing. Four runs of goodput had other cores meanwhile. |
| The simulations, seeds from 401 | 15d94db9 | |

## Goodput

A first series at ab9cb656 ([rows](../bench/results/goodput-ab9cb656.csv)) had a best goodput of 81, 79 and 86 thousand, against 36, 39 and 50 for aa13b6f9. [af7c9761 once had 105 to 120](overload-with-the-feed.md), so this looked like a regression.
In the second series af7c9761 had only 65, 100 and 90, against 92, 84 and 81 at the same two rates. So the machine probably made that difference.

**The drain has got worse, and [is only partly traced](slow-drain-after-overload.md).** These are the seconds after 700 messages a second, until the last phone had everything:

| Commit | Limit | Runs |
| --- | --- | --- |
| af7c9761 | 70 | 38, 36, 34 |
| ab9cb656 | 70 | 55, 39, 44 |
| 4835b346, in turn with af7c9761 | 70 | 54, and twice unfinished, with 34,637 and 10,571 of 5.5 million deliveries owed |
| 4835b346, those two seeds again, four runs at a time | 115 | 27, 28, 36, 30; then 95, 74, 81, 67; then 70, 81, 65 and one unfinished |

The longer limit was to tell a slow phone from a stalled one, and does not undo the two failures. It did not settle that question. The unfinished run owed 4,100 deliveries, and at least two phones lacked messages from the end of the stream.
The four quick runs had a lower goodput during the load, 67 to 79 thousand, and a confirmation p99 of 8 to 13 s.

## A keeper's wakes

In one series a keeper got these loads in turn: full handshakes, backlogs, sends, 4,000 wakes beside backlogs, 25,000 beside backlogs, and 64,000 alone. It served only 6,200 to 7,600 a second of the 25,000, and 15,000 to 27,000 of the 64,000.
That looked like a regression too. But a keeper that had just started served 50, 46 and 52 thousand of 57,000, against 37, 52 and 53 for 42f37af3, and 23,000 of the 25,000.

The series differ in more than their order. The first had a disk, and handed out tickets at 5,500 a second in place of 4,000. Its 7,000 a second is about the rate of full handshakes, so its phones may have had no tickets. That was not checked.

With no backlogs, 25,000 wakes beside 2,000 sends had a p99 of 11, 167 and 10 ms.

## The channel of 50

In a series beside other benchmarks, 15d94db9 had a p99 of 273 to 283 ms and took 197 to 215 µs a delivery (six runs). aa13b6f9 had 267 to 279 ms and 166 to 225 µs (three runs), and the page's column for cbd3bc4 is from that series too.
A plain reader in `bench/cmd/cost` took 92 to 100 µs, against 115, 79 and 95. That command cannot start cbd3bc4, which lacks `--advertise`.

## Not run

Gossipsub; a keeper on one core, with loss or with pushes, and its memory at rest; `bench/scenarios/wakes.toml`; the API's timings; `peak-fed` at full size; `peak-asleep-outage` and `peak-asleep-triple`; three seeds of the two scenarios with sleepers.
