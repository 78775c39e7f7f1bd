# How does a reader get the branches that it has passed?

## The problem

Holders log concurrent bundles in different orders, so a read can begin after a branch that its reader lacks. Each such gap cost the holder a walk through its log, by height.
A walk parsed every bundle on its way, 64 KB every 10 ms for all readers of a channel together, and forgot it all afterwards. After 250 ms it was cut short, so a reader could go down a branch by one message for each request.
In `scenarios/slices-do-not-fit.toml` the holders parsed 2.0 GB to serve a log of about 8 MB. [The bug's file](bugs/gap-costs-a-walk.md) has what users saw.

Figures are simulated unless marked real. The counts come from counters in a private build. The workloads were these:

| Name | What it has |
| --- | --- |
| Short | `scenarios/offline-authors.toml`: twenty offline authors of short messages |
| Long | The same with 16 members, six offline authors and 12 messages of 50 KB a second |
| Chains | 150 phones, nine in ten asleep, 60 messages of 1.5 KB a second. A keeper is paused every 5 s, and 30% of the phones are cut off twice for 15 s. |
| Slices | `scenarios/slices-do-not-fit.toml` |
| Return | `peak-asleep-outage.toml` with 450 phones and nine keepers |

## Two designs

**A. Remember the cites.** The holder goes back through its log in the log's own order, and remembers which record cites which. It parses each record once for all readers, and sends the passed ones as stored bytes.

**B. Read in order.** The holder never walks. The reader moves its position back by 256 records, then 1,024, and so on up to 16,384, and lists all of those to be skipped.
[The patch](repairs-in-order.patch) applies to 2202accc.

Both ran on the same build, which already had the first four changes of the next table. Each cell has three seeds, or two for Return and one for Chains.

| | A | B |
| --- | --- | --- |
| Short: the authors' catch-up, s | 16.2, 9.7, 11.4 | 12.0, 13.6, 12.4 |
| Short: duplicates, MB | 38, 17, 13 | 10, 11, 12 |
| Short: landmarks and skip lists that readers uploaded, MB | 5.5, 0.2, 2.0 | 15.9, 0.7, 22.3 |
| Long: catch-up, s | 18.0, 16.1, 18.8 | 17.9, 17.8, 18.5 |
| Long: duplicates, MB | 218, 183, 230 | 163, 157, 212 |
| Slices: p99 wait, s | 18.8, 16.7, 16.8 | 18.6, 16.6, 16.9 |
| Chains: duplicates, MB | 51 | 59 |
| Return: the worst second's p99 after the return, s | 6.8, 5.2 | 5.2, 4.6 |

We had expected B to drown in duplicates. It did not: it was as quick as A, and sent fewer, since a list is exact where a landmark may be unknown to the holder.
A was kept for reasons that these workloads do not show, and that we argued and did not measure. B cannot reach a branch that lies further back than its list. Its requests grow to 64 KB, which a short wake on a thin line cannot afford.
And released holders refuse a list of over 1,024, while A serves released phones as they are.

Two ideas of B were taken over. Each repair in a row lists more records. And a repair is read on for as long as it adds to the log, so that repeated repairs end in one read in order.

## What each change gained

| Change | Gain by itself |
| --- | --- |
| Remembered cites, in place of the walk and of the rewind by 256 | Long, seed 1: catch-up from 91 to 21 s, and bytes parsed from 2,206 to 216 MB. Slices: p99 from 66 to 41 s, and from 2,009 to 408 MB. Short: from 31 to 21 s. That build also had cheaper questions about parked bundles. |
| A read is replaced only if its own bundles are parked | In the unit test, 2.3 MB were sent and nothing logged before, and the backlog comes about once now. Long: duplicates from 190 to 176 MB. |
| A read begins near the reader's highest bundle at a holder that lacks it, a holder that is behind sends nothing that it catches up on, and own packed bundles are no anchors | Return, two seeds: from 8.9 and 9.1 s to 2.6 and 3.0 s. The first two changes alone had made those worse, from 6.8 and 5.5 s. This figure is noisy: a later build had 5.2 to 6.8 s on other seeds, until phones kept the mesh at a return. |
| A parked, abridged bundle is completed by the next copy | Short, four seeds: from 101, 13, 64 and 16 s to 15, 13, 15 and 10 s |
| Each repair in a row lists more records | Return, two seeds: no change in duplicates beyond the noise. Together with the next row and the one on packed heads, Long's fell from 183–230 to 98–149 MB. |
| A repair that has done its work stands for 500 ms | Real, twenty offline authors, two pairs: reads from 14,376 and 5,251 to 5,359 and 3,176. The time did not improve: 52 and 41 s before, 55 and 41 s after. |
| Landmarks in place of the rewind by 64 at a change of mirror | Return, two seeds: reads that began over 128 KB early from 466 and 485 to 15 and 24, and duplicates from 149 and 166 to 129 and 158 MB. The waits did not change. |
| A head inside a packed record counts as a landmark, and a repair resumes after its last position | Not measured alone. In one drawn seed 27% of the repairs had such a landmark, and a phone spent wake after wake on the same duplicates. |
| Repairs follow all cites of an author's own packed bundles, and a second repair is thorough | Real, on a disk: the worst phone received 163 MB and ended 11 s after all was confirmed, in one run. Afterwards, in two runs, 22 and 24 MB, and with the others. |

## On fresh seeds

These compare 98400383 with 68eb114f, on three seeds that no tuning had used. The later build also has the changes to packing, deposits and parked bundles of that time.

| | Before | After |
| --- | --- | --- |
| Short: the authors' catch-up, s | 144, 54, 26 | 15, 14, 9 |
| Short: bytes parsed for gaps, MB | 307, 428, 168 | 38, 40, 23 |
| Short: duplicates, MB | 293, 136, 42 | 27, 41, 20 |
| Long: catch-up, s | 75, 55, 39 | 18, 17, 19 |
| Long: bytes parsed for gaps, MB | 2,524, 1,616, 2,749 | 46, 12, 93 |
| Long: duplicates, MB | 208, 206, 229 | 120, 90, 151 |

Chains gained least. On seeds 1 and 2 its p99 over all deliveries stayed at 65 to 67 s through the first three changes, while the bytes parsed fell from 505 and 920 MB to 290 and 360.
On two fresh seeds its readers got 83 and 141 MB of duplicates before, and 106 and 118 MB after. In one traced run 87% of those bytes went to members of the mesh, which also hear their neighbours.
The catch-up after its partitions fell from 44 and 65 s to 11 and 15 s.

## Wrong guesses

- **"The reader must name more than eight gaps."** It need not. The holder follows the cites of the first records that it is about to send, and so finds the others itself.
- **"A packed bundle's parents lead to all that it cites."** That holds for a carrier. An author that packs its own messages names no heads, so its branch had no link to follow.
- **"What is parked is held."** Two holders abridge different copies of a message that was packed twice. A reader of both had parked two short forms, and listed both to be skipped.
  The first build with remembered cites then fetched the texts one at a time, where the old walk had brought them together.
- **"The brief wakers' seeds crawl because of gaps."** In 133400536 and 133400179 the late phones read in order, one or two messages of 30 KB in a wake.
  The second has 12 MB, keepers of 44 KB a second and about a hundred wakes of 2 s, so one keeper cannot deliver it in time.
  In 134400153 each keeper sends 2 KB a second to dozens of phones, and most reads get no byte. It lost 375 deliveries before, and 212 to 6,787 on the builds since, 4,396 on the last.
  Its requests have grown, which may be why. All of them still fail.

## What is left

- A reader lists at most 1,024 parked bundles. Further ones come once more in each repair.
- A long repair is admitted by a busy keeper as if it were a short read, as a walk's result was before.
- The memory of cites is bounded for each channel, and not for the node. A helper drops it with its last stream.
- Lenders still use the walk by height, since they lend each message by itself.
