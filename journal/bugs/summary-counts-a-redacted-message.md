# A summary counted a message whose redaction was kept

- **Found by** `TestAPreviewIsJudgedByRecordsThatCameWhileThePhoneSlept`, which failed once on an overloaded machine: `New` was 2 and not 1.
- **Cause.** One keeper counts for a summary. A ban or a redaction is kept once the two others have it, so that keeper may lack it. The member judges the summary's message by its own fresh records, but cannot correct a count.
- **Fix.** If the member and another keeper agree on the records, and the counting keeper's differ, the member asks another keeper to count. That takes up to three more round trips.
- **What is left.** It does so once for each summary, since the records of a large channel can change at each try. If the second keeper lags too, the count can be too high until the next summary.
- **Test.** `TestASummaryLeavesOutAMessageWhoseRedactionOneKeeperLacks` failed without the fix.
