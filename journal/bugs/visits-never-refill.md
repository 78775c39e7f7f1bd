# Brief wakers never got a gap back on a thin line, or if the keepers lacked it

- **Found by** a model acting as tester, at aa13b6f9 (`cases/short_wakes/slow_line_refills_gap.py`, `gaps/phone_without_links_asks_members.py`).
- **How it showed** (real). At 200 kbit/s, twelve wakes downloaded 1 MB and brought none of 19 messages of 10 KB. Another phone linked in none of 16 wakes, although only a member held its 40 lines.
- **Cause.** A look asked for a page of 64 KB or more, and cancelled it after 2 s. And only gaps that had never spread counted as a reason to link.
- **Fix.** Pages begin at 6 KB and grow while they come quickly. A long bundle comes in parts, which are stored. The refill goes on after its look has ended. What two keepers lack is a reason to link.
- **Tried first** (real, by the tester). Two ancestors in a page instead of seven passed the case, but cannot help a single message that takes longer than a wake.
- **Result** (real, one run each). The 19 messages came in 3 wakes and 328 KB, or in 5 and 552 KB without the fix below. With 60 KB each at 400 kbit/s they took 7 wakes, or 12 without it. The 40 lines came in the first wake.
- **Tests.** Seen to fail before: the four in `internal/proto/feed/rpc/refill_test.go`.
- **Cost,** by the code. With a gap that the keepers lack, a `Sync` takes two more round trips instead of one. If they are busy, the phone waits for its next look and does not link.

## The refill then kept the news away

With that fix, `gaps/old_gap_holds_up_no_news` failed 3 of 6 runs (real). After each page, the usual pass saw the parked bundles' cites before the commit had stored them as gaps, and fetched on. In the next wake it did that ahead of the news.

| Try | Runs of that case that passed (real) |
| --- | --- |
| Leave no page on its way when the look ends. We wrongly guessed that an abandoned page filled the line. | 0 of 4 |
| Also cap pages at 16 KB | 2 of 6 |
| Both, and hide from the pass the IDs at which a stretch has just ended | 4 of 4 |
| **Only hide those IDs** | 4 of 4, with every `Sync` ending within 1.2 s |

`TestAVisitDoesNotFetchPastTheEndOfAStretch` was seen to fail before.
