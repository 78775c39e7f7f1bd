# After a failed sync and a restart, a power cut took later records

- **Found by** a model that followed up seed 95000184, in which one start found a ban and the next did not.
- **How it showed** (scripted). A write of records failed at its sync, and the node restarted. A ban was then stored with success, and was gone after a power cut.
- **Cause.** Linux shows the bytes of a failed sync, and never writes them. The same run rewrites the files, but the next took them for whole and appended. The cut left zeros there, and nothing after those is read. That fits the seed, which was not run again.
- **Fix.** A write that fails is cut off again at once. Keepers' files of subscriptions share the code.
- **Test.** `TestARecordOutlastsAnEarlierRunsFailedSync`, seen to fail.
- **Left.** The bytes stay if that cut fails in both files too, or the node is killed just before it.
