# Are the tests that changed after the seventh release as strict as before?

Most are. Two copied cases check less than their originals, one bound on writes was raised for a reason that holds, and the simulator's judge has three narrow new excuses.
The last column says what restores the strictness, where something is needed. All of that has since been done, the seed 134400153 is a test again, and the known issues have the rows that were missing.

I am a model, and wrote none of these changes. I read the changes from 0fe3b940 to 0712c599 in the tests, cases, rigs and simulator that existed before, and in the manual.
I also compared each new case with the original in which its bug was first shown, where I found one of the same name.
I ran only one case, the first in the table. All other verdicts come from reading, and I did not review tests that are wholly new.

## Tests

| Change | Verdict | Reason |
| --- | --- | --- |
| The copy of `pushes/reply_follows_push_after_a_skip` no longer checks that the reply is higher than the question. | Weaker, and no reason was given. | The order at one reader can be right by luck, while the heights show whether the reply can depend on the question. With the check put back the case passes, with heights 4 and 5 (real). Put it back. |
| In the copy of `promises/bucket_behind_nginx.py`, a download's timeout is 900 s, and the original's is 1,500 s. | Weaker in the `long` variant. | That variant of `attachments/taps_keep_no_dead_connection_alive` waits 1,200 s, and passes once the call has ended in any way. A call that hangs for ever would end by the rig's own timeout, and so pass. The usual run of 170 s is unaffected. Use 1,500 s. |
| The copy of `previews/scrollback_reaches_all_that_was_trimmed` pages back from the newest message, and no longer from the log's first. | Weaker, and the reason holds. | The setup and the verdict are the same, but the steps that failed are gone, and no code changed. Logs have no agreed order, so the manual's old advice was wrong. The promise that previews reach all that the keepers hold is still checked, and the manual now warns against the old way. |
| The copy of `browser/tab_send_repeated_after_start_failed_posts_once` tells a failed takeover by the site's refusals, and no longer by a failed send. | As strict. | Since the fix no send fails, so the old sign could never show. The check for a repeated message is the same. |
| `TestWaitForReceiptsAddsUpOverRuns` allows 23 writes, and allowed 11. | Weaker, and the reason holds. | A run that is killed within a second must write within that second, which takes three more writes in each of four runs. The new bound adds just those. The checks of when messages are confirmed are the same. |
| The seed 134400153, in which brief wakers crawl, was added as an expected failure and then removed, since it takes minutes. | No earlier test is lost, but an open bug has no test. | The manual's list of known issues must name that bug, and say that no test shows it. |
| The judge of mirrors subtracts the time in which a mirror's clock stood still. Its bound went from over 2.5 s to at least 3 s. | As strict while clocks run. | The check runs at whole seconds, so both bounds first apply at 3 s. A lease runs on the mirror's own clock, so the old check was wrong under a pause. The seed is pinned. |
| The judge excuses an answer to a previewed message that was lost with the keepers' disks. | Weaker, and the reason holds. | The manual already said that such an answer waits. The excuse needs two lost disks, an answer that is in no log, and an ancestor that its author reports missing and that no member holds. No test pins its seed, 133400136 of `--helpers --brief --previews --mirrors`. |
| With `--attached --brief`, the simulated moderator is one that does not vanish, and gets a new pass once all keepers of its old one are gone. | An easier workload, and the reason holds. | No product can attach a fleet with no moderator, or through keepers that are all gone. No earlier test used that combination, and other runs have the same moderator and pass as before. |
| `fuzz` refuses `--brief` with `--overrun`, and with `--owned` unless the fleet is attached. A range of seeds draws its own mix of features. | As strict for every test. | No test used the refused combinations, and each pinned seed draws the same features as before. |
| The judge excuses an ill keeper as it does a frozen one. | As strict. | Only runs with the new flag `--ill` have such keepers. |
| The simulator recognises a message that a keeper got only in its erased form. It also checks cites, counts, `Synced` and progress. | Stricter. | The first corrects the judge's record of what keepers hold, and the others are new checks. |
| Four seeds of brief sleepers in tunnels must now pass, and 131800048 is a new expected failure. | Stricter. | No seed that had to pass became an expected failure. |
| The expected failure of a recovery with no keepers became `TestAnAlwaysOnMemberCarriesARecoverysQuestionAndItsAnswer`. | Stricter. | The story is the same. It must end within two turns, in warm and cold starts, and the two phones are never awake together. |
| The test of an overtaken message has a new expected failure. | Stricter. | All its earlier checks remain, and the reader must now get the forgotten message too. |
| The fronts' stub engine ends a step ten times a second. | As strict. | These tests concern an engine that is late, and one that ends no step now counts as hung, which has its own test. No assertion changed. |
| The test of counts calls `estimate`, which replaced `countNew`. | As strict. | It keeps all five inputs with the same numbers, and adds one. |
| The store's model lets a saved message cite a previewed ID. | As strict. | Only a new variant has such IDs. The others draw the same numbers and check the same things. |
| The test of a silent TLS client builds a public server, and the tests of unanswered sends hide `/pending` in place of `/outbox`. | As strict. | Both follow the product, and no assertion changed. |
| `cases/open.txt` has three more cases, and `signed_url_writes_only_its_length` runs alone. | As strict. | All four cases are new to the repository. |

The other changes are renames, new methods of mocks, import paths and additions.

A second model read the later changes, up to 4eebbec0, and found none weaker. They are a new set-up of `leaving/waits_for_refill_of_a_gap`, a wait for closed sockets in a test of the lab, and the simulator's record of a trimmed mention's push.
It noted that the last takes any failed look-up for a trimmed message, and should take only that error.

## The manual

`docs/promises.md` and the README are unchanged.

| Change | Verdict | Reason |
| --- | --- | --- |
| `limits.md` still says that a mute can hide a confirmed post which only sleepers hold. | An open bug stands as a limit. | The text is older, but its case is now an expected failure, and [its entry](bugs/mute-voids-what-only-sleepers-hold.md) names a fix that was left for lack of time. It belongs in the known issues. |
| `threat-model.md` says that a banned member can leave a forged notice. | A new weakness is written only as a property. | It makes `Sync` slow and unsure in a channel with no keepers, and came with the notices. It belongs under Security in the known issues too. |
| `threat-model.md` says that an introducer sees when each address posts. | Less privacy, and it is stated plainly. | That is the price of notices, which close a wrong answer of `Sync`. |
| The known issues do not list [brief wakers that crawl at slow keepers](bugs/brief-wakers-crawl-at-slow-keepers.md). | An open bug is missing. | The nearest row covers only phones behind tunnels. |
| `recovery.md` names one more way in which a forgotten message is overtaken. | No bug is hidden. | The known issues list it too. |
| The other new caveats concern the outbox's bytes, the 40 s after introducers restart, and nodes in over 16 channels. | No promise is weaker. | They state the costs of fixes. |

No new text names a machine's path or one of its authors. One new case cites a number from a list that is not in the repository, and one cites "the brief". Some older cases do the same.
