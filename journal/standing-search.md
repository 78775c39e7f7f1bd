# How does a member find out that nobody holds any of its gaps, nor their ancestors?

## The problem

At c127f9f a search counted a radius up to 24, one round for each step, and each gap had two such searches. Three faults came from that design.

| Fault | How we knew |
| --- | --- |
| A member at a gap took 43 to over 90 s to report it | The independent check's recorded run 17, on real nodes |
| A gap was given up while a connected member held one of its ancestors | Drawn seeds 601647 and 721246 |
| Members gave up their gaps in many batches, up to 150 s after the last message was written | The same seeds |

We printed one member's gaps every 3 s in seed 721246. It had 80, of which 40 were ranges of heights. It could run 32 searches, and each neighbour joined 32 for others.
Four members searched at once, so most searches met a full neighbour and stood at a radius of 1. Each gap also waited for all the others, for up to 81 s, and new ones kept opening.
We had blamed the member's own writing, which counted as a catch-up. That was true, and was only the smaller cause.

The ancestors were lost because a range covered only the heights at which the member knew of nothing. In seed 601647 the ancestor had height 56, among bundles that the member had parked,
and its holder was no neighbour.

## Options

| Design | Outcome |
| --- | --- |
| More room for counted searches | Not built. Each costs 24 frames a link, twice, and 32 of them already allowed 1.1 Mbit/s. |
| One count for a set of IDs | Not built. A claim for one ID would stop the count of all, and each change of the set would begin it again. |
| **A search that stands for the whole wait** | Built. It crosses each link about once. It also sees a holder that is there for only part of the wait, which two searches did not. |
| A filter of what the member has, in the search for a range | Not built. It is too large to flood, and a false positive would lose a message. |
| Every member that holds anything under the gap claims it | Not built. Thousands of members at one gap would all link to each other. |
| **Members offer the heads that their neighbours have trimmed** | Built. Heads name all that a member holds, and only those under a neighbour's floor fail to spread by themselves. |

A standing search ends by the clock, where the count was a proof. It keeps two safeguards. The neighbours must answer afresh at the end, so a member that is cut off finds nothing.
And a member with no room says so, which adds a minute. The count was no proof under load either: it gave up after 60 s.

## Results

| | Counted | Standing |
| --- | --- | --- |
| Frames for a search with no holder, on two links (scripted) | About 200, by arithmetic | At most 16 |
| Seed 601647's scenario: most gaps are given up at (simulated) | 109-148 s | 58-64 s |
| Seed 721246's scenario, no carriers | 119-156 s | 55-59 s, and 100 s at one member |
| Recorded runs 4 and 17: first report (real, one run each) | 43 to over 90 s | 36 and 39 s |
| `stuck-quarter.toml`, seed 81: p99 wait, mean upload | 425 ms, 1.10 Mbit/s | 456 ms, 1.05 Mbit/s |

The figures for standing searches are from the first version, before the changes below.

It made these rules needless: the search for a range, the neighbours' listings under a gap, the listing of parked bundles, the pause for a catch-up, and the three phases of a gap.
The pause for a catch-up gained nothing: over 21 seeds a catch-up through a short queue sent 1.44 times its history at the median, with it and without.
`Untangle`, which broke circles of one bundle, went too. Parked bundles are now unpacked whenever all that they wait for lies inside them.

## What failed on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| A member with 58 links sent 800 frames a second in `forgetful.toml` | Claims expired after 12 s and holders renewed them, for a minute after the ID had come | A claim lasts until the search is renewed, and only a member that still lacks the ID renews it |
| One seed of that scenario did not end in four times its usual time | Members that were catching up offered 64 new heads at each look, while searches that had holders stood | Offer only heads that stand still, and only while a search has no holder. Offers get a quarter of the room. |
| 5 drawn seeds of 1,500 never gave a gap up | A neighbour trimmed the ID and then passed on the others' echo of its own claim, which the member took for a confirmation | A claim from further away withdraws the neighbour's own |
| Gaps that neighbours held were never fetched | They were offered messages that the member already had inside parked bundles | Those are no gaps |
