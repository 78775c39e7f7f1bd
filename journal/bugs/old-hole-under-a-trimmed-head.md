# A hole that the seventh release had left stayed hidden under a trimmed message

- **Found by** a model acting as tester, in the fix for [a laggard's head](laggards-head-cuts-refill-short.md).
- **How it showed.** A member of 0fe3b940 had logged line 30 without lines 1 to 29, and had since trimmed it. After the upgrade it lifted its limit, got lines 31 to 40, and never the others (real).
- **Cause.** The search for such holes reads the cites in the log. Of a trimmed message the member has only the ID.
- **Fix.** A bundle is one higher than its highest cite. So a height at which the member knows of no ID, just under a trimmed one, proves a hole. The search notes the trimmed IDs above such heights. Once it has room, the member fetches them again, and makes gaps of their cites. It does not deliver them again.
- **Not chosen.** Fetching all the trimmed history under the gap again would be exact, but can take hundreds of megabytes on every phone that has ever had an automatic gap. Comparing logs needs a link, which a phone with keepers does not have.
- **Tests.** `TestAHoleThatAnEarlierReleaseLeftUnderATrimmedHeadIsRefilled` fails without the fix. The case is `upgrade/old_hole_is_refilled_after_its_head_is_trimmed`.
- **Cost.** The search reads the ledgers of trimmed IDs once. Each hole has up to 257 heights of trimmed messages fetched again.
- **Left.** A hole is still missed if the member has a concurrent message at each of its heights, or has trimmed so much that it no longer remembers the ID above it.
