# Three faults in attaching a lost channel again

- **Found by** a model that tested [the fix that added it](lost-channel-is-never-attached-again.md), on real nodes.

| How it showed | Cause | Fix | Test that fails without it |
| --- | --- | --- | --- |
| All three keepers lost their folders and restarted from the list of their set-up. After `accept-loss` a revoked account's channel was attached and kept again. | The command judged by the operator's list, and never gave it to the keepers. | It publishes that list first, and accepts nothing until each keeper that answers and has a working disk has stored it. | `TestAnAcceptedLossRestoresTheOperatorsList` |
| A member that was leaving attached the channel again, on its account. | Nothing asked whether it was leaving. | A leaver does not attach. | `TestALeaverDoesNotAttachALostChannelAgain` |
| After one refusal an always-on member never tried again. | It tried once for each time that the keepers began to say that they had no ticket. | A refusal starts the minute's wait anew. | `TestALostChannelIsAttachedAgainOnceItsAccountIsRestored` |

- **Cases.** `revocation_outlasts_loss_of_all_folders`, `left_channel_is_not_attached_again` and `lost_channel_is_attached_again_after_a_refusal`, in `cases/fleet_operations`.
- **Cost.** While it is refused and awake, a member makes one call to each keeper and one write a minute. `accept-loss` takes one more question to the keepers, which is 2 s if one is down.
- **Left.** An expired pass is refused for good, so the app must attach with a new one.
