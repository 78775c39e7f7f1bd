# A skip dropped messages that had been previewed

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A skip that had nothing to give up forgot the previewed messages, so a later skip dropped them. At a member from now, any skip dropped a previewed message whose author had been behind (real, 3 of 3 runs each).
- **Cause.** Such a skip returned before it stored anything. And the list of messages to spare left out all under the height of the start or the watermark.
- **Fix.** Every skip stores the list, and makes gaps of previewed messages under earlier skips. The list leaves out only what the member's own cut or its start's cut covers.
- **Tests.** `TestAPreviewedMessageOutlivesASkipThatGivesNothingUp`, `TestASkipThatGivesNothingUpFetchesWhatWasPreviewedInAnEarlierBacklog` and `TestASkipSparesAPreviewedMessageThatIsLowerThanTheStartButNoneFromBeforeIt` fail without the fix. The cases are `previews/previewed_messages_outlast_skip_with_short_backlog` and `previews/previewed_low_message_outlives_skip`.
- **Cost.** A skip that gives nothing up takes a commit. The node remembers the headers of the last 1,000 previewed messages, and not only their IDs. Our first version took a marker's height from a slice that `slices.Compact` had just zeroed, which seed 3013 caught.
