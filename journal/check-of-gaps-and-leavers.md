# Do the fixes to gaps and leavers hold?

A model that had written none of the code checked e7efe676, in about 25 minutes on three cores of a busy machine.

## Promises

They are from docs/retention.md and docs/limits.md.

1. A message reaches every member once, or a gap is reported. One that comes after its gap is marked late.
2. A gap that the node gave up by itself is asked for again, whatever its limits are later, and short wakes add up.
3. A gap that the app gave up is still taken from a leaver.
4. A refill never pushes newer messages out of a limited log.
5. A member from now skips the history, and gets all that is written after its join.
6. A leaver keeps its copy until an heir has it, or no known member wants more.
7. Folders of earlier releases open whole, and their gaps count as automatic.

## What was broken

| Promise | Fault | Found by |
| --- | --- | --- |
| 2, 3, 6 | [A leaver deleted the last copy of a gap](bugs/leaver-never-names-the-gap.md), in two ways | Reading |
| 2 | [Short wakes always asked for the same gaps](bugs/short-wakes-ask-for-the-same-gaps.md) | Reading |
| 5 | [A newcomer from now got all history](bugs/from-now-inherits-refilled-gap.md), which was a regression | An existing case |
| 4 | [A refill of lone messages pushed newer ones out](bugs/refill-of-lone-messages-overflows.md) | Reading, after an existing case failed |

All four are fixed, each with a simulated test that failed first.

**One failure is not explained.** `gaps/neighbours_refill_keeps_newest_messages` failed once, with all cores busy: two readers refilled 97 and 90 messages where about 45 fit, and one trimmed its ten newest lines.
The same code then passed 10 runs of it and 4 of variants, and aa13b6f9 passed 2. Its authors write without pauses, so the fault of lone messages may not be the cause. We did not test another guess:
if the download of a neighbour's cut stalls, the gap gets no floor. It is then wanted as a single message, and its ancestors are fetched with no check for room.

## Runs

| Run | Result |
| --- | --- |
| 157 cases, chosen by name for gaps, leavers, joins from now and retention, before the fixes (real) | 155 passed. The two failures are above. |
| 63 of them on gaps, refills, leavers and heirs, after the fixes (real) | All passed. |
| The 22 older cases in cases/upgrade, before the last fix (real) | All passed. |
| `format5_gaps_survive_upgrade`, from bd7c819 and from aa13b6f9, whose nodes are the leavers (real) | Passed. Its first text wrongly expected the newest line to be late too, and failed for that. It has no gap that never spread. |
| Five recorded runs with 281 faults, 3,526 saved sends and 21,756 reads (real) | No promise was broken. One upgraded from aa13b6f9 under faults, and three ran after the fixes. |
| 100 drawn seeds and 12 with `--overrun`, after the fixes (simulated) | None failed. A run of 40 with `--overrun` was cut off by its time limit. |

The recorded runs drew kills, freezes, cuts, power losses, full disks, leaves and short wakes. They test refills only weakly: two of the three that count gaps had none, and the third had 19.

## The author's risks

- **A leave in a crowd** of 52 with default settings ends within a minute (simulated, and now a test).
- **Forgotten gaps** stay in `Status.Skipped`, which showed 5,000 for 5,000 gaps. By the code, nothing says that some are no longer asked for. The manual now states that.
- **Idle cost** (simulated, two neighbours). A member uploads 14.7 KB an hour with no gap, 15.9 KB with one that nobody can fill, 130 KB with 256, and 1.8 MB with 4,000.
- **History that an app gave up by hand** does arrive after an upgrade, once and marked late (real).
- **An author whose unconfirmed photo has no room** stays leaving, as its test and the manual say. It holds the only copy, so that is right.

## Second reading

The judge and both checkers only gained findings, and no changed test lost an assertion. With refills switched off as in never-refills.patch, the judge counted 71 lost messages.
`channels_check.py plant-more` catches a planted gap that is never refilled. We did not run the same plant of `apps_check.py`.

They have two blind spots. Both look for a holder at the end of a run, so neither sees a leaver that has deleted the last copy of a gap. And `channels_check.py` does not look for a missing refill at a member that has trimmed unread messages.

`plant-more` crashed in two places on records with no kept message, and planted no fault of order if nothing had come late. All three are fixed.

We found no fault in 2a9e5ff8, by reading alone.
