# The fourth independent check

The scripts of the [third check](independent-check-3.md) were never committed, and are lost. A model that wrote none of the product's code listed the promises again,
built the check into [the audit](../audit/README.md), planted bugs, and read the changes to existing tests. It found eight faults, which are fixed.
Three of them lost messages, and one broke order and sent a message twice. Each of the three repeats at the end passes 43 of 44 runs.

```sh
go run ./audit suite -jobs 12 -seed 7000 -older SKEIN_OF_CBD3BC4,SKEIN_OF_EE477E0
```

## The promises

The audit's README has the whole table, and what is not checked. It already covered saved messages, exactly once, order, keys, refusals, receipts, reports and positions. These are new in it:

| Promise | How it is checked |
| --- | --- |
| A restored or damaged node has its own messages back before it sends | Its new messages stand after all its earlier ones in every log, and a repeated key gives the same ID |
| A recovery ends once every known member has answered, or at `GiveUp` | An app that has waited 75 s with everybody in reach is a finding. Staged with a member that is away, gone or wiped. |
| `Sync` brings what the neighbours had | Every app syncs every 2 s, and must then have what all others had before the call |
| Only its own app makes a member stop waiting, and one `GiveUp` releases what waits | Every gap of a member that keeps everything. Staged with a restart and a full disk. |
| A leaver hands its messages on | They are due like any others. Staged with all holders leaving, linked or paused. |
| Damage to one file loses nothing | A file is deleted, halved or zeroed under load |
| A member that trims gets every new message, and its own are confirmed | Up to all members trim, and faults last until IDs are forgotten |
| Trimmed text is in no file or backup | The files are searched |
| One bad neighbour delays a confirmation by about 10 s | Staged with a full, a frozen and a deaf one at once |
| An upgrade keeps unsent messages | Staged and drawn, from cbd3bc4 and ee477e0 |

## Method

All runs use real `skein node` processes over HTTP, at 15% loss, on one shared machine of 32 cores at a load of 20 to 130. A suite has 25 staged cases, 13 kinds of run with drawn faults, and 6 upgrades.
A drawn run has 8 members and 50 to 250 messages a second at its peak, or 16 and 300, for 60 to 200 s. A staged case scripts its faults under load, and its records are checked in the same way.

From c643660 to ad5d891 there were 247 runs, with 1.16 million messages, 8.4 million entries read, 43,055 syncs and 5,203 faults. Of these, 24 failed.
Power cuts were not tried, since a killed process keeps the page cache. Nor were NAT, introducers or delay.

## Faults

| Fault | Cause | Found by | Fix |
| --- | --- | --- | --- |
| After a `GiveUp` fails on a full disk, the next one releases nothing, and the parked messages are gone for good | A failed commit dropped all that was parked | `give-up-full` | 2df4da9 |
| An author's outbox never drains, so it is mute for good | A reader's answer for a message under its horizon hid the earlier ones | `trimmed-absent` | 680c5fc |
| **An upgrade from cbd3bc4 discards saved messages:** 7, 11 and 41 in three runs | What they cite was trimmed, which was taken for damage and given up by the settings | Seed 4332, then `upgrade-unsent` | dc3565e |
| **A linked reader loses up to 85 of 255 messages** (simulated) | The author trimmed them while the reader was still fetching | The review of tests, below | 680c5fc |
| **A backup of a recovering node sends after 5 s with nobody in reach.** A key makes two messages, and a new one comes before older ones. | Resuming the old recovery cleared the backup's mark | Seed 5201, then `backup-while-recovering` | c00fe5a |
| A copied-back member's recovery never ends | A neighbour that was behind never counted as compared | Seeds 4827 and 5028 | 1165cec |
| Two phones confirm a message in under 10 s | One had restarted under a new mark, and its dead link counted as a third folder | Seed 4632 | 92b586a |
| A message is listed as missing for 3 s while it is parked | It had come inside a packed bundle | `log-lost` | e56ffc7 |

Our guess for the recovery was one member ID at two addresses, since both runs had a cloned folder. That was wrong.

Two findings changed the documents, and not the system:

- **A gap may name a message that the member has delivered,** if it has forgotten the ID and nobody holds the message any more. Six runs showed it. The nearest was 3,457 entries back.
  The audit allows it only from 4,608 entries, so it is stricter than `limits.md`.
- **Stranded messages do not count against the outbox's limit.** One outbox held 199 of 100.

Five runs failed on errors of the check itself, each of which was corrected:

| Error | Now |
| --- | --- |
| It blamed the upgrade for what cbd3bc4 had skipped before it | Entries that an older release wrote with a short memory are not judged. Later ones are. |
| Retention moved the log's start during the last reading | It reads again if the start has moved |
| A message that a returning author wrote during its catch-up had 30 s to be confirmed, which is less than a search | That one has 60 s. The one written offline still has 30. |
| A node was set back 0.3 s after its `GiveUp`, before its app had seen the gap | It is excused for 2 s, like a member that trims |
| A case took a send that was refused as full for a message | It retries the send |

## Planted bugs

Each was planted alone in c643660, and run once. The records were checked again with the last version of the audit.

| Bug | Run | Verdict that breaks |
| --- | --- | --- |
| A backup starts no recovery | Drawn | **None.** The node noticed its own messages in time. |
| The same | `backup-holder-away` | Order, keys |
| A recovery asks only its neighbours | `backup-holder-away` | Order, keys |
| A copy's recovery never ends | Drawn | Recovers unaided |
| Keys are not found again from their messages | Drawn | Keys |
| A leaver waits for nobody | `all-leave` | Saved messages |
| Every member gives up by itself | `give-up` | Missing is true |
| A search stands for 7 s | `keeper-restarts` | Recovers unaided: the case saw the gap |
| The mark `Late` is dropped | Drawn | Order |
| A message cites only one head | Drawn | Order, saved messages |
| `Sync` returns with any neighbour | Drawn | Sync |

## The changed tests

From c127f9f to c643660, the judge only became stricter, and three earlier easings were undone.

| Test | Was the old one wrong, and is the new one as strict? |
| --- | --- |
| `TestFullOutboxFromBeforeEverybodysFloorDrains` | **No to both.** The old form passes on 80 of 80 seeds at ee477e0, and fails on 8 of 80 at c643660, where a linked reader loses messages. The new bound of 10 s passed with 179 of 255 lacking. The system was then fixed, and the test requires all 255 again, within a minute of the drain. On 60 more seeds no reader lacks any. |
| `TestLiveMessagesGoBeforeHistory...` | The wait is bounded on three seeds, which is stricter. The median for its precondition was needless, since 8 of 8 seeds meet it, and is gone. |
| `TestItTakesTwoClaimsToSetTheTop` | As strict against one liar, and it adds a case. Two liars now set the top, which no test bounds. |
| The tests of searches, from 15 s to 43 s | Yes. A search now includes the wait of 27 s, and both sides of it are bounded. |

From c643660 to 953a4c8, besides renames and new frames:

| Change | As strict? |
| --- | --- |
| The judge counts a holder behind a symmetric NAT as cut off while all public nodes are out | The judge was wrong. The excuse is no wider than that, and a test holds both sides. |
| The simulated app does not retry a send that was open in a copy and then undone by a power loss | The test was wrong, since no key can prevent that duplicate. `limits.md` now names it. |
| The judge keeps whom a member from now had met through a rollback, and reads a saved message's deps | Yes. Both correct its inputs. |
| `TestMeteredPhones...` bounds the median of three seeds, after one seed took 724 ms against 600 | It is looser, as a median must be. Twelve other seeds gave 238-301 ms, and 227-372 at c643660. |
| `TestSingleAndBatchChecksFollowZIP215` now expects keys of small order to be refused | Not by itself, since nothing tested an odd R any more. `TestSingleAndBatchChecksAgreeOnAnOddR` does. |
| `TestEldestFindsANewcomer...` has a smaller crowd, and passes with 9 worlds of 12 | Stricter. Its first form passed without the fix, and this one fails. |
| Four tests of a cut's rows first write past 256 bursts | Yes. The assertions are the same. |
| `TestPagingDuringACatchUp...`, `TestStrongPhonesRelay...`, two tests of seeds, `TestMissingIsNotRaised...` | Stricter |

## The repeat at 953a4c8

The whole suite ran once on fresh seeds, from 7000, with no change to the audit: 195,987 messages, 1,414,016 entries read, 6,235 syncs and 789 faults.
**43 of 44 runs pass.** No message was lost, repeated or out of order, and no key made two. The three drawn runs whose recoveries had not ended were also run once more, and two pass.

| Run | What happens | Cause |
| --- | --- | --- |
| `from-now-absent`, seed 7016 | One status shows 101 messages in an outbox of 100, just after a heal | Not shown. A message that was stranded for an instant, between two looks at the status, would explain it. |
| `long-all-trim`, seed 5327 | A copied-back member still refuses sends after 75 s, with nothing missing and everybody in reach | Not shown. It was waiting at trimmed history, which it gave up at 87 s, so it may have been slow and not stuck. Its app had called `GiveUp` by then. |

Both count as failed, and are open.

## The repeats after two late fixes

The whole suite ran once more at 0639fab (seeds from 8000), and once at cb04b63, which has f0169ea (seeds from 9000). Neither fix changed an existing assertion. Each suite passes 43 of 44 runs, with all staged cases and upgrades.
Both failures are of `long-mixed`. The records point to rules of the audit that are stricter than the promises. Those rules are unchanged, so the runs count as failed.

| Run | Finding | What the records show |
| --- | --- | --- |
| Seed 8029, at 0639fab | 48 confirmed messages are on no disk that survived | Each was confirmed truly, by three others. All four holders trim, were cut off from the two that keep everything, and later lost their disks. Every member reported a gap above them. |
| Seed 9029, at cb04b63 | A key made a second message. A member from now lacks that one, which breaks three more verdicts. | A restored node was cut off, and the members that had its message trimmed it. Its app called `GiveUp` for a gap above that message, and went on retrying the key. The second message is from before the other member's start, but the audit dates only a key's first. |

So **a key that is retried after `GiveUp` has ended a recovery can make a second message.** That follows from "a key lasts while its message is in the log".
