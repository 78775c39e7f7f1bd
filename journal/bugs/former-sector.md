# One bad sector in what a leaver keeps made a retry post twice

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** A member left, one sector was zeroed, and after joining again its retry was a new message (real).
- **Cause.** `HASH.former` alone held the folder's salt, and both its copies lay in one sector.
- **Fix.** It has a spare file. The spare may be older, so a member that needs it compares with all members. If both are lost, the folder still finds the message by its [line](backup-before-join.md), and refuses the retry.
- **Tests.** `TestKeysOutlastDamageToWhatALeaverKeeps` fails without it. Case `retries/key_outlasts_bad_sector_in_former_keys`.
- **Cost.** One more file for each channel that was left.
- **Left.** If damage takes both files, the retry is refused, and does not return its ID: `TestRetryAfterDamageToBothFilesThatALeaverKeeps`.

The rest was cured by [posting once](../posting-once.md): `TestKeysOutlastDamageToWhatALeaverKeeps`.
