# A moderator's `Leave` deleted its ban and its redaction

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** It redacted, banned and left with no signal. Its network came back after 2 s, its copy was deleted, and the others never got either record (real). The chat's exit had no way to know of such records.
- **Cause.** A node owed only messages and its log. The heir took the log before it had fetched the records.
- **Fix.** A leaver stays until a member that stays has all its records on disk. Signed records count in `Status.Owed`, and `Sync` waits up to 10 s for them. See [What is owed](../what-is-owed.md).
- **Tests.** `TestALeaverHandsOnItsRecords`, `TestARecordIsOwedAcrossARestartUntilOthersHaveIt` and `TestASyncWaitsUntilANeighbourHasTheRecords` fail without the fix. `moderation/leaving_moderators_ban_arrives` passes (real).
- **Cost.** A moderator's call writes the settings twice. A tally may be a byte longer.
