# A moderator with nobody in reach lost its invites

- **Found by** a model acting as tester. It came with [the check for a demotion](demoted-moderator-is-told-success.md), and was never released.
- **How it showed** (real). Two calls of `POST /invites` with no network got 409, and the node then listed two live invites that nobody had been given. By the code, `mobile`, the terminal chat and the page dropped the invite in the same way.
  So a moderator could not invite anybody while the other members of a channel with no keepers were asleep, which aa13b6f9 allowed.
- **Cause.** `Invite` signed, checked, and returned the invite beside the error. Only a Go caller can use both. Each retry signed another record, and records are never trimmed.
- **Fix.** `Invite` checks first, and signs nothing if it cannot tell. `InviteOffline`, or `partial` over HTTP, skips the check, as `Keep` does for a ban. The page and the terminal chat fall back on that and state the condition.
  `GET /invite` skips the check too, since it has never asked whether its invite still admits.

| Option | Verdict |
| --- | --- |
| Put the invite in the error's body | Not built. A binding for phones drops the result of a call that fails, and retries would still add records. |
| Return the same invite to a retry | Not built. The node cannot tell a retry from an invite for somebody else, and revoking one would then revoke both. |
| Succeed, with a flag on the invite | Not built. A program that does not know the flag would get the false success again. |
| Check first, with an override | Chosen. |

- **My first version** let a demoted moderator's `Invite` succeed just after its network was cut (real: `moderation/demoted_moderators_calls_fail`). The check asked whether two keepers were known to have the node's records. With nothing newly signed, an old answer sufficed,
  and so it had for a repeated `Redact`. It now takes answers that the keepers give after the call has begun: `TestAnEarlierAnswerOfTheKeepersDoesNotConfirmARole`, seen to fail before.
- **Tests.** Case `moderation/invite_made_offline_is_returned`, seen to fail before. Also `TestRetriesOfAnOfflineModeratorLeaveNoRecordsBehind`, and one test each for `mobile`, the terminal chat and the page.
