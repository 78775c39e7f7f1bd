# A message was kept after its author's mute had succeeded, and later turned void

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The moderator slept as soon as the call returned, at 20% loss. The keepers never got the mute, kept the writer's next message, and it became void at her next wake (real).
- **Cause.** The call returned once the record was on her own disk.
- **Fix.** The call waits until two keepers have it. See [What is owed](../what-is-owed.md).
- **Tests.** `TestARecordIsOwedAcrossARestartUntilOthersHaveIt` covers the count that it waits for. `moderation/kept_message_stands_or_is_void_at_once` passes (real).
- **Cost.** A moderator's call takes about three round trips more. A message that is kept during the call can still turn void.
