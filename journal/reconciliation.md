# Ranges, cells or a listing

Heads show that two members differ, and not where. A lost last message, a side branch and ten minutes of history all need the
same answer: which bundles does that neighbour have that I lack?

| Design | How it works |
| --- | --- |
| Listing (the control) | The neighbour lists all its IDs, downwards from the gap until a range has nothing new |
| Ranges | Range-based set reconciliation. The asker sends a count and a sum for each range, and only those that differ are split or listed |
| Cells | A rateless invertible Bloom lookup table (arXiv 2402.02668). The neighbour sends coded cells until the asker can peel the difference |

`BenchmarkDesigns` at f2253fb has all three, over a line with a 90 ms round trip and 15% loss each way, as means of 20 seeds. Both sides share 12,000 bundles.
Ranges and the listing are the real code. Cells have a real encoder and decoder, with modelled rounds that double, ask again for lost packets,
and start from the difference in the sets' sizes. A timeout counts for about 2.25 round trips.

| Case | Design | Bytes | Round trips to the lowest ID | To all | IDs read by the server |
| --- | --- | --- | --- | --- | --- |
| A lost last message | Listing | 4,319 | 4.7 | 4.7 | 197 |
| | **Ranges** | 171 | 2.0 | 2.0 | 198 |
| | Cells | 1,734 | 1.9 | 1.9 | 12,001 |
| An outage of 12 bundles | Listing | 4,605 | 4.7 | 4.9 | 209 |
| | **Ranges** | 460 | 2.0 | 2.0 | 211 |
| | Cells | 1,734 | 1.9 | 1.9 | 12,012 |
| A side branch of 200 | Listing | 190,508 | 2.3 | 24.1 | 8,933 |
| | Ranges | 8,771 | 5.7 | 10.2 | 7,925 |
| | **Cells** | 18,255 | 2.8 | 2.8 | 12,200 |
| 40 scattered over 8,000 heights | Listing | 186,427 | 14.6 | 23.8 | 8,734 |
| | Ranges | 39,717 | 5.7 | 25.3 | 13,502 |
| | **Cells** | 3,458 | 2.0 | 2.2 | 12,040 |
| A split, 4,200 on each side | Listing | 185,800 | 15.8 | 26.7 | 8,685 |
| | **Ranges** | 111,261 | 5.9 | 35.7 | 13,476 |
| | Cells | 401,759 | 20.8 | 20.8 | 16,200 |
| 180,000 messages behind (12,000 bundles) | Listing | 304,676 | 4.7 | 29.7 | 14,336 |
| | **Ranges** | 300,575 | 1.8 | 27.2 | 14,342 |
| | Cells | 554,489 | 15.1 | 16.8 | 24,000 |

## Why ranges

**The lowest ID is what counts.** Nothing can be delivered before it, and fetching takes far longer than listing. Ranges give it in 2 to 6 round trips
and the rest while the fetch runs. Cells give almost nothing until nearly all have come, and the asker must hold them all: that grows with the backlog.

**Cells need the whole set.** The server reads all its history for each session, or keeps cells up to date on disk. Two members with different floors
have sets that differ for good, so they would need cells for each pair of floors. Ranges read only what is near the gap, from `store.List`, and the
store keeps no sums.

**Cells also pay for what the asker has and the server lacks,** which in a split is half.

Cells are clearly better for a small, scattered difference: a tenth of the bytes and of the round trips. A branch by one slow author looks like
that. It is rare, and its cites are walked meanwhile, so a second mechanism did not seem worth having. I had expected ranges to win
every case but that one, and the dense side branch was a surprise: each level of splitting costs a round trip, and a lost verdict another.

Since then the first rounds of a session are sent twice. The code for cells was removed after f2253fb.
