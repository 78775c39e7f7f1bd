# The second independent check

The control layer, retention and both formats were replaced at once, with many of their tests. A model that wrote no product
code checked the result on real `skein node` processes, each in a network namespace of its own, through the HTTP API alone. It read
the documents first, and then the code of retention, to aim at its weak places. The machine's 32 cores carried a load of 40 to 180,
so no time here is a measurement, and bounds were wide: 60 s for a message to arrive.

## Method

| Promise | What would break it |
| --- | --- |
| Saved | A message whose `Send` returned, on a disk that survived, is absent from a member that keeps everything. `Leave` drops it. |
| Confirmed | It is said with no other holder, or by one of several within 10 s, or never although others have it. |
| One key, one message | A retry or replay gives a second ID. Another payload is not refused. A refused message arrives. |
| Exactly once | An ID comes twice on one disk, or a position goes stale. A short memory lacks a new message and reports nothing. |
| Causal order | Anything that an author had read or sent stands after its message, in any log. |
| Up to date | `Sync` or `Synced` is true without what the others had. |
| Missing and gaps | A report names what a member in reach holds, or what was delivered. A give-up is unasked, or does not last. |
| Progress | An author is silenced, or a channel stands still, after the faults have ended. |
| Upgrade | A folder of cbd3bc4 opens with other IDs, positions or keys, or loses an unsent message. |

- **Recorded runs.** Five or six members, which keep everything, limit bytes, limit age or join from now, write 40 to 60 keyed messages a second for 90 s at 15% loss.
  Some name what they answer. Apps call `Sync` and give up what is missing. The faults overlap: kill, pause, splits, one-way cuts, a full disk, an old disk, an empty one,
  `Leave` and rejoin, and an upgrade from cbd3bc4. Every send and delivery is recorded, and checked against the table afterwards.
- **The audit,** twice on a3a6579 with 12 members: with `-retain 100000 -from-now`, and with `-older`. No promise was broken.
- **About 100 staged cases,** each one situation as a user would meet it. They vary the faults known in cbd3bc4 by size, role, order of events, restarts, kind of limit and age of the folder.

The recorder and the cases were one-off scripts, and are not in the repository.

## Results

The product changed during the check, so it ran in rounds: b65b1ba, a3a6579, 00a529b, cb44764 and 8ba44c1, with single cases up to c78772a.
**No run showed a message twice without an explicit stale position, or a false receipt.** Order broke only in the one case below, after damage.

Of 15 recorded runs, with about 48,000 sends, 12 ended clean. Two are in the table. In the third, a member gave up a message that a wipe had destroyed, and
went on writing. Three members whose apps never give up then reported it missing, and held back all that this member wrote. That is as designed, and a cost of `GiveUp`.
A third audit, on 8ba44c1 with `-hardware`, broke no promise.

The cases that showed the faults of cbd3bc4 all passed at 00a529b. At 8ba44c1 the catch-up from one thin source lost ground once, at a load of 150,
and gained in two further runs. The load is the likely cause, but that is not shown.

| Found | First seen | State |
| --- | --- | --- |
| With no fault, a channel whose members all trim stood still. A backlog's messages cited bundles that everybody had forgotten, and each was given up alone, 5 s apart. | b65b1ba | Fixed by cb44764 |
| In a channel of eight a member knew only five others, and never dialled the one in reach. | 0e6dde4 | Fixed by 00a529b |
| Two newcomers that met each other first ended their first join, and then waited for trimmed history. | a3a6579 | Fixed by cb44764 |
| A kill undid a give-up. | b65b1ba | Fixed by 00a529b |
| Messages that most neighbours had skipped were never confirmed, or filled the outbox. | b65b1ba | Right at 00a529b |
| `Sync` returned without a linked neighbour's message, 2 times of 12. | b65b1ba | Not seen in two later runs. The promise now names the neighbours that answered. |
| A member that wrote the history, and then sets a limit, never trims. | cb44764 | Fixed by dc1c619 |
| A damaged record that nobody else has silences its member: `Send` succeeds, nobody gets the message, and its own `GiveUp` does nothing. | b65b1ba | Fixed by dc1c619 |
| `Gaps` names history from before a start from now, or messages that were read and trimmed. It was hundreds, and is a few; once 4,060 after an upgrade. | 0e6dde4 | Open at 9d6b8dd: 2 or 3 IDs, and up to 9 after an upgrade |
| `Synced` is true just after a process was frozen for some seconds, without what it missed: one wake of five. `Sync` itself was right. | b65b1ba | Fixed by dc1c619 |
| After its last segment is cut, a member's next message can precede its own earlier ones, as after a restore. | b65b1ba | Fixed by dc1c619 |
| A member that rejoined where all trim gave up one gap every 40 s, and heard nobody for two minutes. | cb44764 | Seen again at ea45624, in 4 of 6 returns just after a burst. Fixed by b8a4244: five of five took 21 s or less |
| `Leave` does not end while the outbox has a stranded message. | 00a529b | As designed, and now in `limits.md` |
| A keeper had not caught up 40 s after a give-up in a busy channel. | 00a529b | Seen once in six runs, at a load of 180, and not explained. Passed at 9d6b8dd |
| Unsent messages of cbd3bc4 that lie under a floor of format 1 are skipped there, and reported. If all have such a floor, none of them gets them. | b65b1ba | As designed |
| A lost `floor` file makes positions stale. If both outbox files are deleted, messages not yet in the log go uncounted. | 8ba44c1, b65b1ba | Open. The first failed at dc1c619 and passed at 9d6b8dd, with no fix between. The second lost 176 of 200 at dc1c619, and failed at 9d6b8dd too |
| A member that keeps everything, and whose first `Sync` ended in a young channel, gave history up unasked. | dc1c619 | Fixed by 97033eb |
| A member with a short memory gives up, and reports, a message that a connected member holds. Simulated: drawn seeds 7019 and 7361. | e6f9405 | Open at 9d6b8dd. `promises.md` now states this exception, which the brief does not have; the judge still fails it |
| Messages stay unconfirmed although another member has them. Simulated: drawn seed 7053. | e6f9405 | Open at 9d6b8dd |

One case passed on no samples, because its member never got a neighbour. Only its printed count showed that.

### The last round

A second model repeated the check on 9d6b8dd, after the last fixes, at a load of up to 165.

| Recorded run | Sends | Faults | Broken |
| --- | --- | --- | --- |
| Six that keep everything | 3,864 | 24 | Nothing |
| Three keepers, both limits, and one from now | 3,748 | 24 | Nothing |
| One keeper, three with limits, and one from now | 3,368 | 23 | Nothing |
| Five that all trim | 3,916 | 21 | Nothing. A wiped member went without 363 old messages, and reported a gap. |
| An upgrade from cbd3bc4, with a limit and one from now | 2,537 | 27 | Nothing |

The seeds were fresh, and each ran once. Four more runs on dc1c619 and e6f9405 broke nothing, but the two in which all trim took 40 and 57 s to settle.
Where all trim, the recorder does not know who held what, so only the simulator can show a gap that was given up too soon.

Of 104 staged cases 94 passed. The other ten:

| Cases | Why |
| --- | --- |
| 4 | The false gaps above. |
| 1 | Both outbox files were deleted. |
| 3 | Unsent messages under a floor of format 1. Two of these first failed in their set-up, still on cbd3bc4, and were run once more. |
| 1 | The only other holder of a confirmed message trimmed it while its author was dead. The keepers report it missing. |
| 1 | The checker counted a list while it grew, and saw a duplicate; its own later count showed none. With the count corrected, one more run passed. |

Thirty of the cases that showed the faults of cbd3bc4 ran on 8973e99, and passed. The four heaviest, and the audit, were not repeated.
In the simulator, `skein-lab fuzz --seed 7001 --count 400` failed on 3 seeds, which are in the table.

## The changed tests

Every line removed from a test since cbd3bc4 was read, up to 00a529b. Most follow a rename or a format. These are as strict or stricter:

- The two stories that asserted the floor now assert delivery. The test of withheld bundles went with its feature.
- Stories now judge order under a floor, where they judged none. The store's model checks lookups exactly.
- Two stories of uplinks look eased in the diff, but are back as they were first written.
- `TestFewerConfirmOnlyAfterTheOthersHaveBeenDialled` picks a neighbour as the author's one partner. With a stranger it could not link, so it tested nothing.
- The audit's shortest search was cut to 25 s for a while, and is 27 s again.

These are easings, or excuse more than the promises do:

| Where | What |
| --- | --- |
| The judge, `Unordered` | After `GiveUp` of an ID that nobody ever had, its ancestors may come late and fail nothing. `promises.md` now states that exception, which the brief does not have. |
| The judge, `cannotClassify`, and the audit's `restored` | Any reported message of an author that was ever restored is excused at a short memory. The promise excuses only one older than the record of IDs. In the audit a wiped author counts too. |
| The judge and the audit | A member with retention no longer counts as a holder against a false "missing", except where the simulator looks at its disk. |
| The judge and the audit | Neither faults a gap that names something delivered, or history. So they missed the false gaps above. |
| The drawn seeds | `Sync` need bring only what one neighbour had, and a message that no other member got may stay unconfirmed. |
| The audit's order check | Once one entry was trimmed unread, any absent ancestor passes. The count of absent messages is still bounded. |
| The audit's upgrade | All members upgrade, since the versions cannot talk. |
| `TestMemberThatJoinsFromNowGetsWhatAuthorsWhoAreBehindWriteLater` | It gained a pause so that the newest old message has its own bundle. A start from now delivers the whole newest bundle. |
| `TestTrimBoundsTheDisk`, `TestKeysOutliveConfirmationWithinABound` | They leave out the record of IDs and the key tables, which other tests bound. The disk may hold a quarter more than its limit. |
| `TestGapBlocksOnlyWhileAMessageWaitsBehindIt` | It calls `Abandon` where the graph used to let go by itself. |
| `TestOpenAPINeedsNoToken` | `/openapi.json` no longer needs the page's content security policy. |

### Changes after 00a529b

The second model, which wrote no product code either, read every later change to a test, and those that the parts' authors asked to have checked.
The judge and the audit did not change. These are as strict:

- `TestGivingUpWhatEverybodyHasRemoved` first wanted an empty log, which nothing promises. It wants a gapless prefix and not the newest message. It then caught two real faults, and was not changed for them.
- `TestThreeAnswersEndARound...` now also wants the silent neighbours asked again. Its last bound had slipped from 4 s to 6 s, and is 4 s again.
- `TestEveryWaitForACrewIsBounded` expects two bundles where the messages are said to be published. It had stopped counting the messages in them, and counts again.
- `TestPagingDuringACatchUp...` has a slower downlink, so that messages do arrive while it pages. It passes with the old one too.
- The signature test has the removed library's verdicts as a rule, for the same inputs and the same count.
- The simulator's lineage takes a damaged payload for corrupt where it used to panic. That excuses nothing.
- The odometer's test had gone with its old package. It is back, with its bounds of 0.9 to 1.0 of the line and its wrap. Only its bound on memory is wider, since every stamp now has a record.

These are easings. Where the old form is given, the system does not meet it:

| Where | What |
| --- | --- |
| `TestCreditLastsOnlyWhileBundlesBecomeWhole` | A liar may have 210 bundles relayed in 20 s, and it was 130. The burst grew from 48 to 128 so that honest publishers of large messages are not turned away. |
| `TestStreamFollowsTheRateAtWhichMostDeliverIt` | Its one endless gap became gaps of 3 s. With the endless one the carrier now brakes to 9.5 KB/s, where the test wants 120. So a gap that most authors wait at for longer slows the channel, on purpose. |
| `TestOrdersFollowTheLossAndTheirPrice` | A large bundle takes 14 stripes, and it was 11 or 12: more bytes for a shorter tail. |
| `TestTrainsMeasureASilentUplinkCheaply` | End to end, a train need prove only 0.6 of a line (0.15 of a gigabit), and may overstate it by a fifth. Its gigabit cost is back from 2,000 to 1,500 KB, and its thinnest line from 0.66 to 0.9. |
