# After a `Sync`, a member whose mute was lifted was still refused

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** 22 of 60 sends right after a `Sync` by keepers failed with `not_allowed` (real).
- **Cause.** A Grant counts for the node's own sends once it is stored. `Sync` waited only for records that change a verdict.
- **Fix.** It waits for every record but a join. Keepers go by the same test when they say that they have stored a gift.
- **Tests.** `TestASyncEndsOnlyOnceTheEndOfAMuteCounts` fails without the fix. `moderation/unmuted_phone_can_send_after_sync` passes (real).
- **Cost.** Such a `Sync` takes one write longer, and fails on a full disk.
