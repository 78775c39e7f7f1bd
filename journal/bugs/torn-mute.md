# A power cut in a long mute voided 5,000 posts

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A mute of 55,000 posts takes two records. Only the first reached the disk, and the repeat of the call skipped what that had voided (real).
- **Cause.** Each record of the file counted by itself.
- **Fix.** An entry before a call's records has their count. A start drops a call that is cut short.
- **Tests.** `TestTheRecordsOfOneCallCountOnlyTogether`; case `moderation/torn_mute_voids_nothing`.
- **Cost.** A new type of entry, which earlier builds skip.
