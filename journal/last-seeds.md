# What did the last fresh seeds find?

All figures are simulated, by `skein-lab fuzz`.

## The runs

One build, be02ed6, ran the seeds from 95,000,000 in the order of this table. After the two fixes below, c986e7f ran a tenth as many of each kind from 96,000,000, and all 2,000 passed.

| Flags | Seeds | Failed |
| --- | --- | --- |
| `--keepers --owned` | 6,700 | 1 |
| `--keepers --owned --no-carriers` | 3,300 | 0 |
| None | 5,600 | 0 |
| `--no-carriers` | 2,900 | 0 |
| `--size 3` | 1,000 | 1 |
| `--size 3 --no-carriers` | 500 | 0 |

Every fourth seed of the last four rows has keepers, which makes 12,500 in all. The seeds that passed made 51.7 million deliveries. So the aim of 20,000 passes on one build was missed by two.

## The finds

About 14,400 seeds on earlier builds of the same day found the first three.

| Seed | Whose fault | What happened | Test |
| --- | --- | --- | --- |
| 91000501, keepers | Product | A bundle was read twice for a deposit. The disk failed the second read, and the node panicked. | The seed |
| 92201219, keepers, owned | Product | [A last bundle with only expired messages hid their gaps](bugs/empty-head-hides-gaps.md) | A story |
| 92201406, keepers, owned | Simulator | It knew erased texts by ID, and a retry was redacted before anybody had read the first try | None |
| 95000184, keepers, owned | Product | A ban whose write had failed was found by one start and not by the next, so the app kept a message hidden. Why the second start lacked it was not traced. A ban now hides nothing until its change is stored. | `TestABanFromAFailedWriteHidesNothing…` |
| 95018539, size 3 | Product | [A rolled-back author wrote with no date](dated-messages.md#a-stream-does-not-prove-a-height), and its message was needlessly marked late | `TestAMessageIsDatedUntilTheFirstRound…` |

Three of the five came from drawing keepers and owners together, though none of them needs a keeper.

A pinned seed soon stops reaching its setting, since any change of timing draws its run anew. So the fixes of the last four were checked on the build that failed, and two of the judge's rules on the old commits that had needed them.

## What is thin

Only 11 of the 20,000 seeds made a second try after a rejoin, and 2 after `NewDevice`, against 244 after a restore and 1,314 after a snapshot. No seed draws a keeper's retention or quota.

## A second run

On c986e7f, 20,000 further seeds of the same mix ran from 97,000,000, and 1 failed. In `--no-carriers --seed 97016653` a member on its first join passed an ID that all its neighbours had given up, 14 s before its `GiveUpAfter` was over.
That is the rule of `wasTrimmed`, which the simulator's check of the timer does not know. The check was left as it is, and the seed is an expected failure.
