# Short visits never got past a gap

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** After a message had expired at the keepers, or was lost, a phone with wakes of 3 or 5 s got nothing new and no report, whatever its settings (real, 3 of 3 runs each).
- **Cause.** Each wake spent 3 s before it linked, and after a start 3 s more before it opened the gap. Then the last 3 s of a search had to fit into one stay.
- **Fix.** The visitor asks for the ID by name. Once two keepers deny it, it is a [need](../needs-of-a-visitor.md) and its gap opens at once. The denial is stored, since a drawn seed with 30% loss showed that getting it again took most of each wake. The wait is stored more often early in a stay. Each stay that cuts off the last part of a search shortens that part by a quarter. The 27 s before it stand. The report is stored too, since drawn seeds showed cold apps that saw it only in the last moment of each wake. The test of that found that a request's back-off, up to a minute, outlasted each wake beside a holder that had come back. A first holder now ends it. And a keeper that is too busy for fetches still denies what it lacks.
- **Tests.** `TestBriefWakesAddUpToASearch` and `TestAReportOutlastsAStartAndCostsEverFewerLinks` fail without the fix. With it, 20 or 21 warm wakes of 2 s suffice, or 23 or 24 cold ones (simulated). `short_wakes/sleeper_past_retention_goes_on` passes in 13 wakes, with all its variants, and `short_wakes/search_adds_up_over_short_stays` in 40 s awake (real).
- **Cost.** The last round of such a search may be too short to hear of a distant holder that has only just come.
