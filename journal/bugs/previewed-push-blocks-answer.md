# An opened push blocked the answer to its own previewed message

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** The user tapped a notification, the app previewed the message, and the answer got `ErrBusy` for the whole catch-up of 37 s (real, 3 of 3 runs).
- **Cause.** A send waited until the log had each pushed message, although the stored heads of the preview already followed it.
- **Fix.** A request for a page also names the pushed messages. Those that the page holds or its heads cover are no longer waited for. So earlier pushes that the user never tapped do not block the answer either.
- **Tests.** `TestAPreviewThatCoversPushedMessagesLetsTheMemberAnswer` fails without the fix. The case is `pushes/previewed_push_can_be_answered_at_once`.
- **Cost.** Up to 256 further IDs in one request.
