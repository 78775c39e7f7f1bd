# A higher gap was given up before a lower one

- **Found by** a model acting as tester, from drawn seeds at c127f9f.
- **How it showed.** A reply was delivered while its question was parked at the same member. The question then came marked late (simulated).
- **Cause.** A gap waited only for searches that had begun earlier. Later it waited for lower IDs, but for only 60 s, which a long catch-up outlasts.
- **Fix.** Settings give no gap up while a lower ID may still come. After 60 s it is reported instead, and is given up a few seconds after the lower ones are settled.
- **Also.** A member from now ignored offered heads under its start, even with a gap there. In drawn seed 5000842 two members so gave up a returning author's branch, of which others had a part parked. They now fetch those.
- **Tests.** `TestGapAboveAnIDThatMayStillComeIsReportedAndNotGivenUp`, which replaces a test that demanded the give-up; `TestMemberFromNowFetchesAnOfferedHeadUnderItsStartOnlyIfItHasAGapThere`.
- **Cost.** A member that keeps naming low IDs can turn a give-up into a report. `GiveUp` is the app's word, and does not wait for lower IDs.
- **Later.** Drawn seed 9400422 had [another cause](parked-ancestors-not-offered.md).
