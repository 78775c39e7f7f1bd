# Judging late delivery

A member that has given up a gap, or joined from now, may get a message of that history afterwards, once, marked `Late`.
That replaced two exceptions to the promises, and the judge had an excuse for each. This entry says what replaced the excuses,
which wrong verdicts were corrected, and what the stricter judge found. All figures are simulated unless marked real.

## The rule

| Check | Verdict |
| --- | --- |
| No entry comes twice, marked or not | `duplicated` |
| If A precedes B and comes after it, A is marked, and the member had given something up before B, or joined from now | `reordered` |
| A member that gave nothing up, and did not join from now, sees no mark | `wrongly_late` |
| What never comes is history from before a start, or lies under a reported ID and no connected member held it | `lost` |
| A gap names no message that the app got unmarked, and no history that a connected member holds | `wrongly_missing` |

A mark on an entry that happens to be in order is no fault. A member cannot know what a lost message cited, so it has to mark by height.

Two plants show that the checks bite. With every mark removed, 13 of the 300 suite seeds fail. With every entry marked, 298 do.
The naive twin has the same rules, and agrees on 150 random histories.

### Choices

- **From when may a late message be absent?** The simplest rule lets any entry that is marked some day be absent from the start of a life.
  That would pass a member that breaks order first and gives something up later. So it may be absent only from the first report on.
- **Ancestors that a connected member holds.** A member cannot search for what a lost ID follows, so it was proposed to excuse those.
  The scenario format owes them, and the judge of ee477e0 failed them, so they stayed owed. The product took three changes to meet that: it lists
  what neighbours hold under a gap, searches for it, and offers what is only parked. Such failures were 3 in 7,500 seeds at first, 8 in 10,000 after the search, and then none in 10,000.
- **Gaps that name history.** The first check faulted every reported ID that all of a newcomer's first neighbours had read. It found a real
  fault in 1% of the seeds: the deps of a late message were reported, 70 of them in seed 4. After the fix it still failed 8 of 10,000, and those were wrong.
  Everybody had trimmed the message, and only its bytes say which chain it is in, so the report was all that the member could do.
  The check now needs a holder that is a neighbour or connected. With connected holders alone it caught only two of the six. On the code before the fix it still fails all six seeds that showed the fault.

## Excuses taken back

| Excuse | Now |
| --- | --- |
| Ancestors of an ID that the app gave up may come unmarked (`Unordered`) | Deleted |
| Any reported message of an author that was ever restored, in the judge and the audit | Deleted |
| A member with a limit is never a holder in real runs and the audit | Its app records each second where its log starts. It holds what it is seen to keep at the time of the report, or later. |
| A gap may name what was delivered, or history | See above |
| The audit passes any absent ancestor once one entry was trimmed unread | An entry may lack only as many ancestors as had been trimmed unread before its place |
| A story passes any absent ancestor once `Floor` is above zero | It must lie under a reported ID, by the real bundles' cites, or be from before a start, or be one of the entries trimmed unread |
| `Sync` need bring only what one neighbour had | Three, or all if there are fewer, if it returns within 3 s. After that it may have passed over all but one. |
| Messages may stay unconfirmed in any run that lost a disk | Only if no other remaining member has them |

One excuse stays. A message that no other member has may stay unconfirmed. Without that, 89 of seeds 1 to 1,500 fail, most of them pairs.
In those that were looked at, the other members had vanished, or had joined from now after the message was written. A member from now must not be made to
download that history. A message that another member is owed is `lost` anyway.

## Four wrong verdicts of ee477e0

| Seed | Cause | Correction |
| --- | --- | --- |
| 7053 | A message counted as shared if another app had ever had it. That app was wiped, and rejoined from now. | Another member must have it at the end |
| 31594 | When entries were trimmed unread, all that the phone had ever had counted as settled, also from before a wipe. A later report then waived none of it. | Only what the simulator saw in this disk's log is settled |
| 36321 | A message cited another inside a missing bundle, and not the bundle. It did not count as waiting. | Messages inside or behind a missing ID count as missing, if the member lacks them and no disk has them |
| 37478 | A disk was rolled back after its receipt had left, and before its app had read the entry | The simulator looks at a log just before it destroys it |

Each has a test that does not depend on the seed, since any change to the protocol draws a seed's timing anew.

## Leaving

A fault kind `leave` would have changed the scenario format, and needed real runs too. So leaving is something that drawn apps do,
within 2 s of each other, and half of the time during a fault. To the judge, leaving sets an app back to nothing. Returning to a folder that is still there
sets it forward again, by the same record that a rollback uses. So what a leaver gets makes no confirmation true, with no new rule in the judge.
A node that deletes a channel is taken to have confirmed all that it had saved there. Only phones with one channel leave, since the judge sets back a whole app.

Before receipts had to come from members that stay, 10 of 500 seeds failed with false confirmations. Afterwards none did for that cause.

The new harness was wrong seven times:

- A server never returned, because its work at the end of a window saw an earlier time.
- A channel that a crash at the start had set aside was taken for deleted.
- A backup held a return that the judge dated after it, because the phone's core was busy.
- A member that had got and trimmed a message while it was away gave a true receipt after its return.
- A member that had returned 28 s before, and had no link yet, counted as a holder in reach. Leaving now excuses for 30 s, as a restart does.
- `Sync` was held to what a neighbour had read before it left and deleted its log.
- A newcomer started from a member that had itself found its start while its app was away.

## The rogue

Its noise had kinds 0 to 19, and missed 11 of 30. Trying all 256 bytes would have sent each real kind a thirteenth as often, or cost as many times more.
It now reads the kinds from the source of package `frame`. Beside noise it sends fields of extreme values, which more often read as a whole frame. Neither found a fault.

## What the seeds found

Each run had fresh seeds, and the failures were sorted by their traces.

| Commit | Seeds | Failed | Of those, the lab's fault |
| --- | --- | --- | --- |
| 1f26def, with this judge | 100,000 to 102,999 | 30 | 1. The 27 false gaps were not traced one by one. |
| 580d2b4, without the check on history | 200,000 to 204,499 | 11 | 2 |
| b1e36f6 | 300,000 to 309,999 | 20 | 9 |
| 7beac7b | 400,000 to 409,999 | 13 | 2 |
| 446ea27 | 500,000 to 509,999 | 2 | 2 |

| Fault of the product | Seed, at the commit above |
| --- | --- |
| A message whose deps were all delivered stayed parked inside a bundle that waited at a missing ID | 3582 |
| A search for a message inside the member's own parked bundle never ended, and held up all giving up | 101789 |
| The deps of a late message were reported as gaps, though they were history | 4 |
| Once they were not reported, a restored author's new messages were lost in silence | 300731 |
| An ancestor of a dep that was not followed came unmarked | 203888 |
| A newcomer two links from the only member that had trimmed a head never heard of it | 201174, 306641 |
| An ancestor of a gap was never fetched, though a connected member held it | 100038, 403194 |
| A `Leave` whose sync failed left its mark on disk. Messages saved afterwards were deleted at the next start. | 302202 |
| A message whose commit failed was never asked for again | 305929 |
| Messages that a neighbour had skipped, and then delivered late, were never confirmed | 306366 |
| A leaver's stale listing kept a member behind NAT alone for good | 203339 |
| After half of a channel had left, two members were an island for 35 s, and called messages missing. Not known to be fixed. | 404887 |

Three more wrong verdicts were older than this work:

- A wipe was dated by the phone's clock, which had run past the next rollback. The app then seemed to get messages twice (507543).
- A member from now that trimmed its own messages showed a floor before it had found its start (507939). The real runs and the audit had the same rule.
- Damage kept an app from reading entries for which its node had given true receipts (404818).

Real: the audit with 8 members, retention and joins from now had 2 late deliveries, and a run of 10 processes had 27. Neither broke a promise.
