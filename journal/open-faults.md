# Which faults did fresh seeds find?

This ends at e551971. The README has today's [known issues](../README.md#known-issues).

Late delivery, receipts and recovery cured the cases that they were built for. Fresh seeds and an [independent check](independent-check-3.md) then found these.
All seeds are simulated, and replay exactly only on the commit named. So each fault has a scripted test or a story of its kind.

## Drawn seeds

At 5f2259e, 2 of 10,000 fresh seeds failed, and 2 of 2,000 with carriers off. Batches of 4,000 often had no failure, which made us think too early that the work was done.

| Seed | What happened | Cause | Fix |
| --- | --- | --- | --- |
| 701979, at 5f2259e | A member from now silently missed four messages of a rolled-back author that vanished | They repeated heights that its start covered, and only another author cited the last | [Dated messages](dated-messages.md) |
| 703918, and 720395 without carriers, at 5f2259e | Messages stayed unconfirmed although the others had them | The author asked only about its newest message, which waited at the others behind a missing one | After four unanswered queries it steps halfway back |
| 601647 at f70ce12, and 721246 without carriers at 5f2259e | A gap was given up while a connected member held an ancestor | A search by range covered only empty heights, and searches crowded each other out. The ancestor of 721246 was not followed further. | [Standing searches, and offers of heads](standing-search.md) |
| 730295, at 7ae59e7 | The app's position was stale after a full disk and damage | A failed write of the log's mark was ignored | [torn-or-damaged](torn-or-damaged.md) |
| 810250 | A lone survivor's own messages stayed out of its log for minutes | It held them for a carrier | [Below](#an-author-that-is-cut-off) |
| 942372, at a008328 | Two members waited for ever for messages that one member held | That member was metered, had eight links, and turned every dial away | A dial to fetch is admitted up to the limit on links |
| 951477, before d893479 | `Sync` of a member from now returned without a neighbour's message | As far as the trace shows, its round had ended before the start was chosen. The seed was not replayed with the fix. | `Sync` also waits for a round after the start |
| 1000695 and 1001091, at b1b112c | A leaver joined again, and its message stayed unconfirmed | Nothing woke an outbox that had kept it for an absent member | It looks again every 10 s |
| 2210174 without carriers, at c643660 | One send made two messages | The simulator copied a disk in the middle of a send. A power loss took the message from the disk, the app sent it again, and the copy came back with the first. No key spans two folders. | The simulator's app does not repeat such a send |
| 2225674, at 680c5fc | The judge called the follower of a given-up message reordered | It knew what a message follows only once another phone had parsed it, or by the author's last send, which a failed sync erased | It reads the deps when `Send` returns |
| 2241662, at 69e0364 | The judge called history lost at a member from now | Its disk was copied while it stored its start, and the rollback made the simulator forget whom it had met | The copy keeps that list |
| 2261659, at f8c1781 | A member from now got a reply without what a rolled-back author had written | A later copy's messages covered those in its borrowed cut | [Bursts](dated-messages.md#two-copies-of-one-folder) in every cut |
| 2291213, at f442703 | A gap was given up while a neighbour had its ancestors parked | The neighbour offered the head of that pile, and the member took only heads under its own gaps | It takes every offered head while it has a gap |
| 1000607, at b1b112c | The judge called history reordered | A crash came between storing a start and noting it in the settings, by which the judge had begun to date it | The next commit notes it, and the judge also goes by the floor |

We had guessed that in 703918 a member from now cited IDs of its start. It cites only what it has delivered. But that follows its history, so if the only holder of
that history vanishes, its later messages do wait at the others. It could avoid that only by fetching what it asked to skip, and so this stays in the limits.

The fix for 951477 made `Sync` hang at a member from now, in 4 of 5 runs of a case on real nodes, while 11,500 drawn seeds showed nothing of it. A request after a lost touch
lowered the round that an earlier call waited for. Only the real case found that, and it now has a story.

### An author that is cut off

An author that loses the network in a stream cannot tell that from being the last member left. The table gives the p99 wait of `returning-author.toml`, simulated.

| Design | Seeds | p99 wait | Without it, on the same commit |
| --- | --- | --- | --- |
| Publish alone once the links are gone. One line, which failed a story and was not committed. | 81, 82 | 10.8 and 11.2 s | 1.7 and 2.4 s |
| **Log the messages after 3 s, and go on handing them over** | 81 to 90, median | 0.59 s | 0.62 s |

The second first failed that story too. We blamed the author's own heights, which could make it seem caught up, and the catch-up now leaves them out; what that gains by itself was not measured.
The story passed only once the hand-over stopped counting the outage against the carrier, and the carrier's answer counted as publication.

### The judge

| Excuse | Was | Now |
| --- | --- | --- |
| A member that has joined again is no holder | For 30 s | For 5 s, which it needs to link |
| A fault excuses giving up what a holder has | For 30 s | For 10 s in drawn seeds. Scenario files keep the 30 s that their format gives. |
| A start from now may be dated late | When the member was linked and no longer catching up | When it is stored |
| A message may stay unconfirmed if its other holders have all gone | | Kept, since nobody could confirm it |

## Longer runs

Runs that overrun the record of trimmed IDs, which no drawn seed does, leave these at c1fbb20. [dated-messages](dated-messages.md) has the runs.

- `forgetful.toml` misses its drain of 15 s on 3 seeds of 8. A drain is timed from the end of one hit, and on all three another hit keeps the phone away. On two it is still offline.
  In seed 213 it has never linked, is in a partition for 11 s more, and is then killed for 4 s. Its message is confirmed 3 s after it starts again.
- A member that was rolled back twice skipped low messages of its own, unreported. [Bursts](dated-messages.md#two-copies-of-one-folder) cured that.
- An author that lost the network in a stream, and came back after the others had forgotten its last IDs, never had its outbox confirmed: 6 of 8 simulated seeds, and a real run of the audit.
  A reader answered "skipped" for one message that it could no longer look up, and that hid all earlier ones from later receipts and queries. Now a later receipt overrides it, and a reader vouches for what its own cut proves.
- An author published a full outbox to two readers that trim. The quicker one's receipts confirmed it, the author trimmed it, and the slower one lost up to 85 of 255 messages: 8 of 80 seeds at c643660, and none at ee477e0.
  We had eased the story instead, and a review caught that. The author now keeps such messages for 45 s, and none of 24 seeds loses any. Keeping them for as long as a neighbour fetches was not built, since a liar could then switch retention off.

To reach such states in drawn seeds, we built the lab with a record of about 100 IDs, and ran about 26,000 seeds. About 1% reported a gap for a forgotten ID that nobody held, which is the price in the limits. These were faults:

| What happened | Cause |
| --- | --- |
| An author's messages never entered its own log | They all cited a stranded message that it had trimmed |
| A message was never confirmed | A reader that had given up later history answered "skipped" without looking at it |
| Stranded messages that had arrived late were never confirmed | Only the first 32 were asked about again |
| An author packed the same messages every 3 s, for good | An old message inside a new bundle was left out of the log, and not recognised as delivered |
| Messages were confirmed that nobody else had | Our own change of 680c5fc: a reader vouched for all that its cut covered, and so for what it had skipped |
| A member that had given up never got the gap's followers, in a silent channel | Only its neighbours that still waited had them, parked, and summaries name only what is delivered |
| The eldest member had no link for 100 s, after all the others had left and joined again | It stopped asking the introducer, and the others dialled the old IDs |
| A catch-up took 16 s for each old cite | It waited for the message's bundle, which it had delivered already |

Five more seeds with that short record failed, at 1414043 or soon after, and were traced only in part. In 2256138 two members did not report a low branch that all its holders had trimmed and nothing cited. In 2256570 a reader could not vouch
for a message under a gap. In 2255215, 2259340 and 2281709 a member gave up, and reported, an ancestor that another member held, and it never came late. That may be the fault of 2291213 above, or its own cut covered it by then. All five had short memories forced on, and none has shown with the real record.

## After the last fixes

At b081768, 2 of 10,000 fresh seeds failed (2000000 on), and none of 3,000 with carriers off (2100000 on).

| Run | What happens | Cause | State |
| --- | --- | --- | --- |
| Seed 2002415 | A rolled-back member waits at trimmed history for ten minutes, and reports nothing | Its recovery kept dialling the old ID of its only neighbour, which had been wiped. Each dial replaced their link, and a first link begins every search afresh. | Fixed: a link that is replaced at once keeps the search. Not dialling that address (d10ad40) kept a copied folder from ending its recovery. The old ID is now forgotten, which ends the dials. |
| Seed 2003895 | Three members report messages missing that phone 2 holds | The only introducer was killed, and phone 2 had no link from 40 s until after its return. Phone 2 is behind a symmetric NAT and no member is public, so no packet could pass between it and anybody. The judge counted it as in reach. | The judge was wrong. It now counts such a holder as cut off, and only while every introducer and public member is out. |
| Seed 2214105, at 67794be | Two members from now neither get nor report a rolled-back author's low message, which everybody had trimmed after 1.7 s | Only its author names it, as a head. Other members learn of it from a search, but one from now ignores searches under its start. | Heeding them all would report old history as gaps whenever another member misses some. So a search now says whether the ID is a head of a member that has trimmed it, and only then is it heeded. That is the word that a neighbour's summary gives already. |
| `landing.toml`, seed 2, at 259555d | Two minutes after the load, all members have about 1,500 messages parked and none missing. 1,793 pairs are lost. | It was slow, and not stuck: [outboxes were fetched from their ends](backlogs-and-bursts.md) | Fixed. Nine seeds since came to rest with no send refused. |

The staged cases and recorded runs of the [third independent check](independent-check-3.md) were run again at e3eebc6, on real nodes and fresh seeds. Nobody new reviewed them.
That commit had d10ad40, which may have caused the two runs that did not come to rest. 62 of 64 staged cases pass, and three recorded runs fail. Each was run once.

| Run | What happens | Cause |
| --- | --- | --- |
| `give_up full` | Nothing follows `GiveUp` within 20 s. 103 messages stay parked, and none is listed as missing. | [Fixed](faults-on-real-nodes.md#giving-up): a failed commit dropped what was parked |
| `give_up restore` | A restored member refuses to send while two members are off | The new rule for restores. The case is unchanged, and counts as failed. |
| Recorded runs 605 and 608 | Not at rest after 170 s. A copied-back member that trims still says that another holds a later message of its own. | [Fixed](faults-on-real-nodes.md#a-recovery-that-never-ended): it waited for old IDs, and for members that were behind |
| Recorded run 606, from cbd3bc4 | A member lacks 625 messages with no report | The record is lost. The old release skips so, and the upgrade now [reports](faults-on-real-nodes.md#upgrading-from-format-1) what the log still shows of that. |

## The last run

At 953a4c8, none of 10,000 fresh seeds failed (2400000 on), and 1 of 3,000 with carriers off (2410000 on). Of about 62,000 fresh seeds on the commits before it, six had failed: 2210174, 2225674, 2241662, 2261659, 2291213 and 2214105.
Three were faults of the simulator, two are fixed, and the last is open. So a clean batch still proves little.

| Run | What happens | Cause | State |
| --- | --- | --- | --- |
| Seed 2508940, at 953a4c8 | A rolled-back member lacks two trimmed messages, reports nothing, and never syncs | Its neighbour's head was a bundle whose one message it had unpacked. A gap that held up no message was never searched for. | Fixed: a gap that holds up `Sync` counts too |
| Seed 2411764, without carriers | 19 messages stay unconfirmed, although one member has them | Five members were rolled back, and all the author's neighbours wait at a gap before those messages. Its link to the one member that had given the gap up was closed 12 s after that member delivered them. An author with no receipt at all looks for no further links. | [Fixed since](bugs/stuck-neighbours-never-confirm.md) |
