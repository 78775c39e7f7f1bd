# A second reading of the tests changed since 9e2eaa7a

A model that wrote none of the changes read them, up to 2ff0b587. Three had been weakened without need, and are repaired. One allowance of the judge is still wider than its proof.
No fault test has new limits or a new seed, and none now asserts a fault. The table names those whose set-up changed. A planted fault is a small change to the product, which was not committed.

| Test | Change | Verdict |
| --- | --- | --- |
| `audit`, marks after a blocked message | Allows a mark on any higher message | **Too loose,** since it never ended. Now the message must be older than the reply, and a story tests that. |
| `lab/sim/demanding.go` | Took a full disk's error for an unknown answer | **Hid a bug of the product.** Undone. Its seed passes with the fix, and fails without. |
| `TestOnlyAnOutageOfAllKeepersLeavesASleeperUnheard` | Lost a row | **No reason.** The row passes, and is back. |
| `lab/judge`, marks after a rollback | Allows one on any message that is concurrent with one of that phone's | **Looser, and not all of it is proved.** See below. |
| The stories' and the audit's marks after a restore, and `TestOnlyTheDeviceThatResumedHasLateMessages` | Allow or want more marks | Looser, for [a reason that holds](which-messages-are-late.md#no-rule-is-exact). No check for a missing mark changed. |
| `channels_check.py` | Allows a mark on an ID that was listed as blocked | Narrow, and sound. It was read and not run. |
| `TestSkippingKeepsTheLogTheOutboxAndWhatWasPreviewed` | Asks which bundle packs a message, and not which has logged it | The old check was wrong for two packers. The new one caught a skip that reaches too far back, and fired once in a stress run without the fix. |
| `TestASyncMendsAFolderWithHundredsOfStaleHeads` | Its keepers now forget the heads | The old set-up had lost heads, which must stay cited. It fails with the mending taken out. |
| `TestAWriterIsNotCalledBannedByKeepersThatLackTheLifting` | Holds back more packets | The old set-up no longer reaches the state. It fails with the fix taken out. |
| `mute_after_keeper_outage_has_one_verdict` | Overrides the new refusal | It contradicted `mute_spares_confirmed_post_after_keeper_outage`, which covers the default. Both pass (real). |
| The mock push service | Keeps every push with no topic | The old one broke RFC 8030. |
| `TestNothingIsPostedToTheOperatorsOwnTopic` | An expected failure became an assertion, at a locked gateway | An open ntfy is no longer tested. A member can post there itself. |
| The judge's holders: ousted keepers, a forgotten fleet, rot, and a seat that serves between two reviews | Four excuses | Each is narrow and true. The look at a disk still convicts. They were read, and no fault was planted. |
| Seed 174000047 | Still expected to fail, by another fault | As strict as before |
| Seeds 133600467, 301000324, 310000059 and 950108 | Pinned, and dropped again | The first passes. The second was not rerun to its end. Each of those two has a smaller test. The third is a listed open bug, and another seed pins the fourth's fault. |
| Two tests of tabs, two of the chat page, the mock in `webpush/gateway_test.go`, and `files/stall_test.go` | Other stubs or triggers | The assertions are the same. They were read and not run. |
| Seed 177000705, three other expected failures, `TestRestoredAuthorThatWritesAheadOfAForgottenMessage`, the test of scrolling back, and a keeper that cannot read its log | Now must pass, or check more | Stricter |

## The judge's allowance after a rollback

It lasts for the rest of a run, though a reader can tell that a message is not forgotten once it follows a resumption. [A stricter rule](check-of-tests-changed-for-the-testers-finds.patch) allowed no mark on a message that follows anything written since the rollback.
It failed 2 of 900 drawn seeds, 910757 and 910874 with `--mix=false`. In both, the traces suggest that a snapshot wrote before it knew of its loss, and a reader cannot tell such messages from older ones.
So that rule is too strict, and was left out. A right one needs to know when the phone noticed. In the first seed, a message that was written 3 s after the rollback is marked at every member.

| Planted fault | What caught it (simulated) |
| --- | --- |
| All that is concurrent with a resumption is marked | Two tests of the store, a story, and the judge in 1 of 100 seeds |
| The same, only where the notice has the time of a restore | `TestWhichMessagesAreOvertaken`. The judge missed it in 100 seeds, and so did the stories of restores that were tried. |
