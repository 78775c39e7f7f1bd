# Are the tests that format 5 changed as strict as before?

A model that had written none of the changes checked them, from the diff between a80de10 and the last fixes. Most are as strict or stricter. Ten had become weaker, and were repaired. What stays weaker is at the end.

## How it was checked

For each changed or deleted test, case, seed and rule of the judge and the audit, it asked whether a decision had outdated the old one, and what the new one lets pass.
Then it broke the product or the simulator in 25 ways, one at a time, and ran the tests that should notice. 21 were caught at once, three are now, and one only by a case. Stories and Go tests are simulated, and cases are real, one run each.

## Sound

| Change | Why it is sound | Broken on purpose, and caught |
| --- | --- | --- |
| About twenty stories and six cases call `NewDevice` on a copy that runs as a second device | That is the new rule. They took a refusal, and now demand two posts at every reader. | The device left out of the tag |
| Four cases and the open stories on retries ask for one post, the text once and every returned ID in every log | A folder that has forgotten a try cannot give its ID | |
| Five stories demand the first ID where they took a refusal; `backup_before_join_posts_twice` is deleted | Stricter. The deleted case was the weaker half of one that now passes. | No rows for returned messages |
| Three stories of ghosts send with no `GiveUp` | Stricter | No wait for known members |
| The stories of plain copies use `MadeAt` | Only the field's name changed | No wait of a plain copy |
| An answer to a forgotten ID is refused | Decided. The story also checks that nothing is saved. | The answer taken on trust |
| Expected failures that became tests: the fork's ancestor, the ring of four, stranded messages, leavers at the introducer, the last leaver, the three seeds | Same plots and seeds, with a hard expectation | Each fix taken out, but for the two on leavers |
| The made-up backup of format 2 gave way to real ones of formats 2 to 4 | Stricter | Format 2's backup not marked |
| `give_up_mutes_member`, `limit_deletes_last_copy`, `leaving/last_leaver_names_replaced_member`, `upgrade_copy_forgets_first_keys` and two stories of format 1 now check the report | They asked for the impossible: see below | |
| `upgrade/first_format4_key_outlasts_late_device` starts all nodes under format 4 | Formats 4 and 5 do not link. Its expectation is the same. | |
| The page's two tests of a message in doubt; `mobile`'s test of lent bytes | The wait, the button and the lending are gone. The successors check the result. | |
| Pinned bytes of greetings, rolls and the introducer's packets; the tests of lineages and frame 63 | The format changed, and that code is deleted | |
| The store's model takes a bundle without its trimmed texts | Exactly those, and no others | |
| The judge and the audit let a member from now mark what is lower than a marked entry | Decided. A planted test stands on each side of the boundary. | |
| The simulator: a cut of a segment whose seal was interrupted, a late message that came while the app was away, waivers in a backup, the last look at a disk, no rest during a disk's spell | Each corrects what the simulator tells the judge, or makes a run longer | The first two taken out |
| Pinned seeds run without retries | So their scenarios are as before | |
| A server stays a witness when its last phone falls silent | Decided, and [the price](witnesses.md) is stated. In 240 stories of a lone server that was cut off, no `Sync` ended without the news. | Another server's silence not counted |
| A damaged record whose copy comes abridged now seeks the messages | It still checks that the file is unchanged, and adds three endings | The copy taken for a mend in vain |
| The story of a side branch before a start is no longer an expected failure | Same plot and seeds, and 5 minutes where it had 30 | The skipped heads not named |
| `gaps/report_is_withdrawn_when_all_arrives` goes by the members that have parked; two cases of woken phones pin themselves to two cores | Only how they reach their setting | |
| The simulator takes a refusal as busy while a log is being cut, and no mark from a full disk | Both are what the documents say | |

## Weaker, and repaired

| Test | What it let pass | Now |
| --- | --- | --- |
| `TestStampTellsApartKeysWithOneNonce`, deleted with no successor | A [silent loss](posting-once.md#what-a-review-then-found): four bytes counted as proof | `TestKeysWithOneOldStampAreTwoPosts` |
| `retries/keys_with_colliding_stamps_stay_apart`, unchanged | It made stamps collide that format 5 does not send | The first bytes of real tags collide |
| `retries/plain_copy_posts_once`, `retries/key_outlasts_rejoin_from_now`, `upgrade/format2_backup_recovers` and `restored_retry_duplicates`, all unchanged | They counted texts. A repeat has none, so they would pass with no wait and no table of keys. | They demand the first ID, or no repeat |
| The audit's rule on a second ID | It looked at the log as it was when the retry began, which is before a recovery has brought anything. So a node could get its first try back and make a second. | It looks at the time of the answer too, with a planted test |
| `TestRetryThatCannotReadItsMessage…` took either of two answers | A failed read of a table of keys could count as "not found". No related test noticed that. | It demands the ID, and `TestKeyWhoseTableCannotBeReadIsNotTakenForNew` |
| `TestFailedReadMakesNoStalePositionTrimmed` no longer reads | An unreadable file `runs` could count as none | `TestRunsThatAStartCannotReadMakeNoStalePositionTrimmed` |
| The story of a leaver that has discarded its log dropped its loss after a failure | A farewell that loss delays | 16 seeds with loss, and 16 without |

Five of the ten were not edited at all. **A change that hides a fault's symptom weakens every test that looked for the symptom,** and no diff shows that.

## What stays weaker

- **Two tests of the pacer** hold the median seed to their aim, and each seed to a lower bound. The old ones were [fitted to their seeds](tests-fitted-to-seeds.md): on 48 seeds at a80de10, three of the trains' lines each missed 6 times, and one overloaded line twice. The old demand stays as an expected failure.
- **A recovery does not wait for a copy that runs without `NewDevice`.** Half of `TestSecondDeviceThatIsRestoredWaitsForItsOriginal` checked that wait, and now checks only one post. That is the stated price.
- **Four pinned seeds no longer reach their bug,** since longer greetings changed which packets they lose: 16007383, 16009797, 52000116 and 51005016 pass with their fixes taken out. A scripted test catches each of the four. The seeds from before format 5 were not tried, and some will have lapsed too.
- **The judge accepts a repeat whose first try was trimmed unread,** so that app never gets the text in a page. The node cannot know what its app has read.
- **The simulator's check of `Sync`** excuses as many absent messages as a phone lost unread while its reads failed. It counts them, and does not know which they were.
- **No Go test sees a start on a read-only volume put off its renames,** since the store's test builds that layer itself. The case `disk_full/read_only_start_reads_after_cut_trim` fails without it.
- **The stories of waking phones advertise their server.** One seed in ten failed without that, with a slow `Sync` and no wrong answer.

## The six claims that no fix is possible

| Claim | Verdict |
| --- | --- |
| [A new message can precede a forgotten one](order-after-a-restore.md) | Holds for a holder of which nobody has a trace. It does not cover a channel of over 48, where a recovery chooses not to wait. Nor did it cover a second device from before format 5 that was on the folder's own roll, which was then fixed. |
| [An old message shows no key](posting-once.md#what-no-rule-can-fix) | Holds for format 1. It did not cover a plain copy of format 4, whose files showed what it was, and that was fixed. For folders of format 1 that wrote in formats 2 to 4, a refusal in place of the ID is a choice. |
| A copy that uses its original's key | Holds. Only the app knows. |
| [The last leaver after a restore](order-after-a-restore.md#the-last-leaver-after-a-restore) | Holds: a dead original and one that is off send the same nothing |
| [Retention removes the last copy](bugs/limit-deletes-last-copy.md) | Holds, for any bounded store |
| [Writes wait after a give-up](bugs/give-up-mutes-member.md) | Holds, given the promise on order |
