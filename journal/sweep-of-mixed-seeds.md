# What did a sweep of seeds with mixed features find?

Each seed drew its own combination of features, and each batch of 500 ran on the newest commit. All of it is simulated, and a model traced the failures.

Eight batches ran to their end, which is **4,000 seeds, of which 9 failed**. Four more batches did not finish on an overloaded machine, so we do not know how many of
their 2,000 seeds were tried. They gave 7 failures. That is well short of the 10,000 seeds that we had aimed for.

Two runs with fixed flags followed the fixes. None of 300 seeds of `--attached --mirrors` failed, and one of 400 of `--attached --previews --mentions`: 413000138.
The seeds 910080, 133600467 and 410000123 come from other runs.

A failing seed was traced on the commit on which it failed, with probes in a copy of the code. A fix counts as confirmed if the seed then passes
on that commit with only the fix added, or if a package test for the cause fails without it.

## Bugs of the product

| Seed and flags | Verdict | Cause | Fate |
| --- | --- | --- | --- |
| 301001788 `--overrun --attached --previews` | A preview has a message that is not kept | [The packer logged a message without its pass](bugs/packer-logs-a-message-without-its-pass.md), and could not read its log. | Fixed |
| 302000900 `--attached --mirrors --ill` | A mirror has a redacted text | [It took the text from its next source.](bugs/mirror-takes-a-text-from-its-next-source.md) | Fixed |
| 133600467 `--attached --previews --mentions` | Wrongly missing | [Stuck keepers lacked the lifting of a ban.](bugs/keepers-that-lack-a-lifting-withhold.md) | Fixed |
| 302000475 `--attached` | The board and the handler differ | [The board outlasted a lease that was cut short.](bugs/board-outlasts-a-cut-lease.md) | Fixed |
| 302003175 `--attached` | An answer to an unknown message gets the wrong error | The disk was full, and failed its reads too. [A new fix](bugs/busy-on-a-full-disk-after-a-push.md) had `ErrFull` replace the error of any answer that must wait. | Fixed: only a wait for a push ends that way. |
| 301000324 `--mirrors --tunnels --sparse` | A false `Synced` | A blackhole dropped every packet with one message. The phone's neighbours had named it, but one lacking head did not end their assurance. | Fixed with the bugs of thin lines: `Synced` now ends after 10 s without a named head. |
| 302002854 `--helpers --previews --tunnels` | Parked messages, and nothing missing | A newcomer reads 9 MB from a keeper of 19 KB/s, and stops asking a neighbour that has everything. It has 250 of 310 messages when the run ends. The run took 264 s on commit 807a83af, where the phone was as slow until 254 s. | **Open.** No fix was tried. |
| 302001769 | 169 needless marks `Late` | A phone's failing disk dropped two of its messages, which a clone of that disk still had. When they came back, it took itself for an older copy and announced a restore. Marks then follow by design, and no order is wrong. | **Open.** It failed on commit eb43078b, and later passes only by its timing. |
| 413000138 `--attached --previews --mentions` | 1 lost | A member with a limit of 22 KB gave up trimmed history, of which stuck keepers held two early messages. Once they served again it got one, and reported the other as a gap. That is probably the known want of room for a refill under a limit of 150 KiB, but no probe has confirmed it. The seed fails on commit 807a83af too. | **Open.** No fix was tried. |
| 302002537 `--overrun --owned --previews --mentions --ill`, and 302003729 `--overrun --previews --ill` | Two marks `Late`, and one, at a member that has skipped nothing | A successor that a failed commit had dropped passed for a trimmed one. | Fixed |

`TestSeedsThatShowOpenBugsOfMixedFeatures` has the open seeds.

## Phones in a hundred channels on a thin line

None of these was traced to its end, so a pass does not show a fix. [The known issues](../docs/known-issues.md#thin-lines) have that family.

| Seed and flags, beside `--crowded` | Verdict | Fate |
| --- | --- | --- |
| 301000567 `--tunnels` | A false `Synced` | The fix for 301000324 ended that verdict. The seed then stalled later in the run, and passes on commit 31853615. |
| 302000865 `--attached --brief --tunnels` | 5 lost | Passes on commit 31853615 |
| 302001074 `--tunnels` | A stall of 90 s | Passes on commit 31853615 |
| 302001147 `--no-carriers --brief` | Wrongly missing | Passes on commit 31853615 |
| 302001018 `--no-carriers --attached --tunnels --ill` | An unconfirmed message with no reported cause | **Open.** It later ends with parked messages instead. |

## A second sweep, after those fixes

Six more batches ran on the commits from 2ff0b587 to a8593921: **3,000 seeds, of which 14 failed.** Those with `--crowded` are not traced.

| Verdict | Seeds, less 303,000,000 |
| --- | --- |
| Needless marks `Late`, from 1 to 302 in a run | 1060 `--brief`, 1495 `--owned --previews --ill`, 1554 `--overrun --ill`, 1572 `--overrun --mirrors --tunnels`, 2990 `--overrun` |
| With `--crowded`, a stall of 90 s | 468 `--mirrors --tunnels`, 929 `--no-carriers --tunnels --ill`, 1000 `--tunnels --ill`, 1241 `--attached --mirrors`, 1670 `--no-carriers --mentions --tunnels`, 2363 `--attached --ill` |
| With `--crowded`, a false `Synced` | 2486 `--mirrors --ill` |
| With `--crowded`, 45 deliveries lost | 1447 `--attached --brief --previews --mentions --tunnels` |
| With `--crowded`, a message that no keeper has had | 226 `--brief --mentions --tunnels` |

That family is no worse than before its fixes: of the same 120 seeds from 304000000 with `--crowded --mix`, 21 fail on 807a83af and 14 on 49a121af. The test pins 2486.

The needless marks were a regression of aa3d6d03, [a late change to the rule for `Late`](which-messages-are-late.md). All five seeds pass since that was mended, and `TestSeedInWhichALostSuccessorPassedForATrimmedOne` replays the first.

## Wrong verdicts

| Seed and flags | Verdict | What had happened | The judge now |
| --- | --- | --- | --- |
| 910080 `--attached --previews --mentions` | 8 lost | From 9 s on only three keepers held a message, and a moderator had taken their fleet's role away. Four members rightly reported it missing, and two later messages waited for it. The other five gave it up after their apps' time. | Takes a keeper that may serve nobody for no holder, also for what waits |
| 301001518 `--attached --mirrors` | Wrongly missing | All members who knew of the fleet had left. Those who joined could not attach it again for two minutes, since it was stuck. | Counts keepers as in reach only while some running member has the fleet |
| 301001843 `--no-carriers --mentions` | Wrongly missing, and a false gap | The author's record rotted while keepers held the message, and all keepers then lost their disks. | Goes by the disk of a phone whose log has rotted, and not by what its app once read |
| 410000123 `--attached --mirrors` | A mirror serves a phone that no seat serves | A seat served for 0.4 s between two of the judge's looks, and renewed the mirror's lease then. | Also looks at each call that a seat takes |

`lab/sim/misreadseeds_test.go` replays the second and third. The other two need the timing of the commits on which they failed.

## Wrong guesses

- **That 301001788 was the judge's fault.** A second keeper did hold the message, and a change that asked the disks was already written. Only the question why that keeper's app had not read it led to the packer.
  The simulator had met the same unreadable log in seed 701139, and had been taught to bear it. It now fails the run.
- **That 302003175 was the judge's fault.** The judge was taught to accept the error. A second reader found that the product had been wrong, and the allowance was taken out again.
- **That 301001518 was one of the known wrong reports of missing messages,** by brief wakers or by over 1,024 searches. It is neither.

## The fuzz test of pushes

`FuzzCalls` used to panic in its own stand-in. It ran 1.3 million inputs in 40 s without a failure.
