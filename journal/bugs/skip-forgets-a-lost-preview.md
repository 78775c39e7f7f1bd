# After a skip, a message did not follow a preview that the keepers had lost

- **Found by** reading, when [old previewed heads](stale-previewed-heads.md) were mended. It was listed as a known issue with no test.
- **How it showed** (simulated). Bob previewed a question, and the keepers then lost the channel. It went on without the question, and he skipped ahead. His answer did not cite the question.
- **Cause.** After a look, a member drops the previewed heads under what it has skipped, since the keepers' heads follow them. Those of keepers that have lost the head do not.
- **Fix.** The keeper that splits its log also says which of the named IDs it has certainly never had. The skip makes such a head a gap that is still sought, and a look does not drop that.
- **Not chosen.** Asking the skip's cut: it needs the message's author, which the member forgets at a restart.
- **Tests.** `TestAPreviewedHeadThatTheKeepersHaveLostIsStillCitedAfterASkip` fails without the fix. `TestASyncMendsAFolderWithHundredsOfStaleHeads` had stood in for forgotten heads with ones that the keepers never had. Its keepers now really forget that height.
- **Cost.** One bit for each named ID in the answer. It takes keepers of this release.
- **Left.** A member that passes such a head by giving up trimmed history above it, and not by a skip, still drops it.
