# A newcomer or a returning member was outrun by the others' trimming

- **Found by** models acting as testers, at c127f9f.
- **How it showed.** Four members keep 22 MB and write 300 KB/s. A fifth was not synced after 140 s, and lost hundreds of messages written after it had linked (real). A member that keeps everything reported its gap after 99 to 121 s.
- **Cause.** A gap whose search had ended waited for all other gaps. A full parking buffer keeps opening new ones, so that wait always ran out, and meanwhile the neighbours trimmed past all that was parked. Standing searches only cut it from 81 s to 15, and the member still lost messages.
- **Fix.** A member whose buffer is 70% full decides a gap as soon as its search ends. If it is still outrun, it does not wait 27 s again for what was trimmed meanwhile: for the next 27 s such a search need only cross the channel. Without that, any rate above one buffer in 35 s would keep it behind for good.
- **Tried.** The first rule alone lost nothing in the two cases, but the member was synced only after 69 and 78 s. With both, after 37 and 38 s, and the report comes after 34 s (real, one run each).
- **Tests.** `TestMemberWithAFullBufferGivesUpWithoutWaitingForHigherGaps`, `TestOutrunMemberDoesNotWaitAgainForWhatWasTrimmedMeanwhile`; cases `catch_up/join_outruns_trimming`, `catch_up/return_outruns_trimming`, `gaps/writer_reports_gap_in_time`.
- **Cost.** With a full buffer one `GiveUp` may not cover all gaps. A holder of the second gap only, which restarts just then, is missed.
- **What is left.** A channel that writes more than the buffer holds within the first 33 s, and trims it as fast, still costs the member a second, reported gap.
