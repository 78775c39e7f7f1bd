# Previews ignored the keeper's uplink

**Found by** a tester, which was a model, on real nodes.

**How it showed.** With `--uplink 10`, one phone that paged through 12 MB made a keeper send 28 Mbit/s. Sixteen such phones raised another channel's median send from 0.01 s to 0.19 s.

**The cause.** A page is the answer to a call, and only streams were paced.

**The fix.** Pages of over 4 KB count against the budget, and those from `Before` and `After` take turns. They get up to half of the budget, and each has about 50 ms of it. An app's first screen never waits.

**The test.** `TestPagingThroughTheHistoryStaysWithinAKeepersUplink`, which read at 117 Mbit/s without the fix, and `cases/previews/previews_stay_within_keepers_uplink.py`.

**The cost.** Paging through history is about half as fast as a `Sync` at a keeper with a thin line. A page waits for 2 s at most.
