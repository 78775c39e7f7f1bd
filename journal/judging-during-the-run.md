# Half-dead keepers in drawn seeds, and judging during the run

## The problem

A sweep of 13,700 seeds had led to only four of the bugs that testers found on real processes. No seed had a keeper that acknowledges packets and does nothing, a line that many channels share, or a history of many bursts.
The judge looked only at the end of a run, so a wrong `Synced`, or a stall that ended with its fault, left no trace. And a range of seeds drew few combinations of features, although every seed that failed had two or more.

## What was built

[docs/lab.md](../docs/lab.md#random-scenarios) describes `--ill`, `--crowded`, `--sparse`, the two checks that run every second, and the mix of features. Each draws from a stream of its own, so earlier seeds draw what they did.

An ill keeper counts as a frozen one to the judge. That is the promise: it may be as useless as a dead keeper, and no worse.

## Modelling a hung engine

The test of each model was whether it shows [the known bug](bugs/a-hung-keeper-looks-alive.md) on the commit before its fix, e6f06b86. All figures are simulated.

| Model | Seeds that failed there |
| --- | --- |
| The node takes packets but has no ticks, and only packets as short as a bare acknowledgement leave | 0 of 120 |
| The same, with ticks, since acknowledgements wait for a timer | 0 of 24 scripted runs |
| A simulated front: a second session endpoint, which passes requests to the engine as the real fronts do | 7 of 24 scripted runs, in each of which an engine hung, beside spare keepers and subscribed followers |

The first two were meant to save the work of a front. But a session puts its acknowledgements into the packets that repeat its answers, so the filter dropped them, and the keeper looked dead on the old code too.
The front also asks the real `Board.Stalled` whether to be silent, so the fix itself is under test and not a copy of its rule.

The other wrong guess was that any hung keeper would do. The bug needs a phone that watches the first seat, which only a subscriber does, and that follows a mirror of it, with no links and nothing to send.
So seven in ten `--ill` runs now have such an audience. It is still rare there: of the 50 seeds from 1 to 400 that have a small audience and a long hang, two fail before the fix.
One is `--seed 107 --ill`, whose phone says `Synced` without a message that was kept 20 s before. It passes with e6f06b86, and CI runs it.

## What is not drawn

The thresholds of "large" are constants in six packages, and only the one for following can be lowered by a run. A trial build lowered seven of them together, to between 4 and 20 members. Its sweep is in the table below.

## Sweeps

Each seed is fresh, and draws its own mix. They were run in batches of 25 on the newest commit of the time, while other fixes were being added. A few hundred were made to include `--previews`.
Batches that were cut short are not counted, though their failures are listed below. That is about half of the 10,000 seeds that were aimed for.

| Commit | Seeds | Failed |
| --- | --- | --- |
| 63cc9336 | 300 | 0 |
| 744a6d84 | 275 | 3 |
| 4cfbb42c | 900 | 2 |
| f2b781c1 | 875 | 4 |
| 41d6a32b | 700 | 4 |
| 126e88a6 | 200 | 1 |
| d5f0a90f | 500 | 2 |
| d54484ae | 425 | 1 |
| a6025ae9 | 625 | 2 |
| All | 4800 | 19 |

Of 40 further seeds with `--crowded` alone, 2 failed. The trial build with low thresholds got to about 110 seeds of `--size 2`. Four failed: three with `--crowded`, and one through the judge's fault with trimmed mentions.
So that trial found nothing of its own, and was too short to show that there is nothing.

| Seeds | What was seen | At fault | On 0fe3b940 with this simulator |
| --- | --- | --- | --- |
| 176001380, 176001455 and 179000308, all `--attached --crowded` | A phone spins while an owned channel waits for its turn. | The new turns on a thin line. Fixed in d54484ae. | It has no turns. |
| 179000264 `--overrun --previews --tunnels` | After a skip, a failed commit and failed reads, own messages enter the log out of order. | `ownUnderSkip` takes a message that is parked after a failed append for dealt with. | The seed passes, but failed commits after a skip reordered there too. |
| 176002153 `--overrun --owned --previews` | While a seat moves and a partition splits the keepers, one serves against a kept ban for at least 8 s. | `Informed` takes the word of one sibling, even of a newcomer that has nothing yet. Open. | Fails |
| 176003328 `--attached --brief --mirrors --ill` | A mirror has a redacted text 4 s after the seats have settled. No seat holds that message by then. | Probably a seat names only the posts that it erases itself. Open. | The seed passes. |
| 174000039, 174000047, 176001193, 176002184 and 180000036, with `--crowded` | A phone with links in a hundred channels says `Synced` for 20 s without a kept message. | `Synced` by neighbours has no bound on the age of their word, and the links fill the line. Open. | The same kind |
| 173000118, 176000360, 177000705 and 179000189, with `--crowded` | Those links keep ending. Messages stay unconfirmed or parked, records differ, or a message is wrongly reported missing. | The same overload. Open. | The same kind |
| 174000058 `--crowded`, 176001427 `--attached --brief --tunnels --crowded` | Messages have not reached the members, or the keepers, when the run ends. | Not traced | Not run |
| 177001076, 177001097 and 176001495, with `--brief --tunnels` | Brief wakers do not get all messages in 40 minutes. | Like the known limit of brief wakers in tunnels, and not traced further | All three fail. |
| 176000034, 176000258, 176000270 and 176000840, with `--ill` | The judge looked at a channel that was still opening, or at a keeper whose next step was due. | The judge. Mended. | |
| 178000068 `--size 2 --brief --previews --mentions` | A trimmed mention seems never to be pushed. | The simulated push service dropped it. Mended. | Fails |

`lab/sim/openseeds_test.go` and `lab/sim/crowded_test.go` run five of those seeds as expected failures. `fuzz --seed N` draws the flags of a seed from 173000000, 176000000, 177000000 or 179000000 by itself.

## The end of the sweeps

They ended at 6,325 fresh mixed seeds on twelve commits, of which 23 failed. Seed 179000264 is fixed, and is a test. The last two commits had 2 failures in 675 seeds, and none in 225.

Three failures were not traced, and must not be taken for fixed:

| Seed | What is known |
| --- | --- |
| 7500098 `--attached --brief --previews --tunnels` | 30 messages stayed unconfirmed after three keepers were wiped. It passed at 43d36363, failed later, and passes at 4eebbec0 with no fix aimed at it. |
| 140700091 `--previews --sparse` | A phone that waited at a reported missing message failed the check of progress, which may be the judge's fault. It passes at 4eebbec0 too. |
| 176001575 to 176001599, at 41d6a32b | This batch had not ended after 13 minutes of CPU. |
