# After one restore, a device took all of another's messages for its own unconfirmed ones

- **Found by** a model acting as tester, after 0fe3b940.
- **How it showed.** A phone was restored and recovered. Later a laptop with the same key wrote 300 messages, which were kept. The phone called them only saved, and listed them in its outbox (real).
- **Cause.** A forgotten message may return at any time, so the folder expected them for good. It cannot tell them from another device's by their mark.
- **Fix.** It stores the log's top and the time when the recovery ends. Only a message that is no higher, or has an earlier date, can be one that it had forgotten. An older folder gets that bound at its first start.
- **Tests.** `TestRestoredDeviceNeedsNoReceiptsForWhatAnotherWritesLater` fails without the fix. The case is `devices/other_devices_messages_stay_confirmed_after_restore`.
- **Cost.** A forgotten message with no date that is higher than the log was then counts as confirmed when it returns. Only a member that follows a busy stream writes such messages.
