# How does a member tell a copied-back author from its own trimmed history?

## The problem

Under its horizon a member knows only each chain's greatest height. A folder that is copied back repeats its heights, so its new messages looked like old ones, and were skipped.
Three rules guessed which skips to report (`WaiverFor`, `packedLongAgo` and `arrivedOld`). They erred both ways: `forgetful.toml` had false reports on 4 seeds of 8, and a message that was only cited was lost in silence.

No drawn seed overruns the record, so we wrote a harsher run, called **rollbacks** below. It has 24 members at 250 messages a second for 150 s, of which 80% keep 500 KB. Six are rolled back by 80 s,
16 go offline for up to 70 s, and one is killed every 3 s. At c127f9f all 8 seeds lost messages. All figures are simulated unless marked real.

## Options

| Option | Verdict |
| --- | --- |
| Each chain's last ID in the cut | It decides only for a message at exactly that height. A copy's first message is nearly always lower. Not built. |
| A filter of all trimmed IDs | It fills up, and a false hit loses a message in silence. Not built. |
| A new mark for each start that writes before it has synced | Exact, but the cut overflows in weeks, and then hides every author's low messages. Not built. |
| A returning author asks for receipts first | Its neighbours cannot answer under their horizons either. Not built. |
| **A date in the message, and the latest date in the cut** | Chosen |

A copy writes later in real time than all that it has forgotten. The cut's date is the greatest of what the member really had, so "later, and therefore new" holds whatever any clock says.
A wrong clock can only fail to show that a message is new. The date takes 6 bytes, so a message that follows a live stream has none: its height is the stream's. It costs 6 bytes a row in the cut, and shows an author's clock to members.

## What to report

With a right clock nothing is skipped. The question left is what to report if the clock was set back too.

| Rule, on rollbacks | Seeds with lost messages | Seeds with false reports |
| --- | --- | --- |
| c127f9f | 8 of 8 (214 to 1,698 each) | 8 of 8 (146 to 6,100) |
| Dates. Report what its author spreads or packs, if dated before the chain's latest (126d47e). | 1 of 8 (3) | 4 of 8 (11 to 35) |
| The same for lone messages only, and the fix for the loss, below. Not committed. | 0 of 15 | 5 of 15 (1 to 23) |
| **Report only if the author says that its clock was set back** (fe4dcd4) | 0 of 15 | 0 of 15 |
| The same on fresh seeds, 21 to 30 (c1fbb20) | 1 of 10 (3) | 0 of 10 |

Authors publish old messages again for many good reasons, so "it spreads as new" proves nothing. Only the author can know: it sees a forgotten message that is dated after its new ones.
The price is paid when the folder and the clock are both set back. The report then comes late, and not at all if the author has trimmed the message or never catches up. c127f9f reported that case at once if the message was pushed.

We meant to delete the following of runs at a member from now, and the packing anew. Both stay, since they are what works when the clock is wrong.

## Two copies of one folder

Dates left one loss. A folder is copied back twice, and each copy writes a low message before it has caught up. A member that is catching up gets the second at once, and trims it.
The first comes much later, inside a carrier's bundle. It is lower and earlier than the cut's row for that chain, and so was skipped. We first took that for a fault of the author alone, but it hit every member that was behind.

| Option | Verdict |
| --- | --- |
| The author keeps all its own IDs | It helps no other member. Not built. |
| Keep the IDs of the latest dated messages | One author's 1,000 offline messages would push all others out. Not built. |
| One date for each start | A row of the cut could then no longer tell that start's later messages from its earlier ones. Not built. |
| **Consecutive dates within a burst, and a list of the 256 latest bursts** | Chosen. It adds up to 7 KB to a cut, and nothing to a message. |

The earliest burst leaves the list first, so the order of arrival does not matter. Within the list a wrong clock does no harm either: such a message used to be reported, and is now delivered.

We first kept the list only beside the member's own cut (680c5fc). Drawn seed 2261659 then showed the same loss at a member from now, through its borrowed cut. So the list is part of every cut.

We made the run harsher, with 14 rollbacks. At 45e7457, 3 of seeds 1 to 9 lost messages (12 to 40 pairs). With bursts, none of seeds 5 to 20 did.
What is left needs a forgotten message whose only holder stays away for longer than the record and the list. No bounded memory can rule that out.

## The slow drains

They had two causes.

- **A message was confirmed only after its author's whole catch-up,** which first searches for a member that keeps everything. Now what was written during an absence enters the log once the carrier has published it. Seed 75 went from 17.7 s to 8.1.
- **Two `offline` hits overlap on one phone.** The drain is timed from the end of the first, while the phone is still offline. No system can meet that. The judge is unchanged.

On seeds 200 to 207 no report is false. Four meet every target. The other four have such an overlap, and drain in 20 to 87 s. Without those hits they drain in 4.2 to 6.8 s.
At c1fbb20, on seeds 210 to 217, no promise is broken and five meet every target. Two have an overlap. Seed 213 drains in 19.6 s without one, and was not traced.

Logging early went wrong twice. For all authors that are behind, members stuck at one gap fetched each other's messages one by one (57 each, against a bound of 40).
And an older copy's first message entered its own cut, where it hid three that the copy had forgotten. So it is done only for what was written before a start, or while away after a sync.

## Damage, age and the clock

| Fault | Change |
| --- | --- |
| A lost `floor` file hid new messages | `floor` and `forgotten` have twins. A trim takes two more syncs. An unsynced twin was not built: a stale one would cause duplicates. |
| An age limit first set on an offline former carrier trimmed nothing | Every packer proves its log, at once if it has unconfirmed messages. A hold keeps only the records from it on. The proof first delayed the carrier's own confirmations in `pair.toml` (p99 193 to 257 ms), until one query asked about both (191). It adds 3% to the packets there. |
| A clock that is ahead at each start aged the log each time | A correction within 10 minutes gives the time back. Within one boot the steady clock tells exactly, so the store keeps the boot's name. After a reboot, what has expired at the start is still lost. Waiting for a correction would keep expired text on a phone that runs for seconds at a time. |

## Late messages in the founders' recorded runs

`mixed_faults 3 short` failed in 3 real runs of 3 at c127f9f, and in 2 of 2 with dates. All the late messages that we looked at were history from before the start of a member from now.
A wiped member that is catching up names old heads and cites them. The member from now must fetch those to see their chains, and the design delivers whatever is fetched.

Dropping them would pass, but lets a neighbour's cut keep a message out of a log. Following only dated runs gave 72 and 105 such messages, against 123 and 203. It still failed, and was not kept.
`retention_never_settles` passed 2 runs of 2.

## A stream does not prove a height

In drawn seed 95018539 at size 3, a folder was rolled back from height 27. A stream reached it within 1.4 s, so it wrote at height 16 with no date, and 15 members from now marked that new message late.
A message is now dated until the member's first round has ended, stream or not.
