# A mention waited for the subscriber's own unsent messages

- **Found by** a tester, which was a model. Bob subscribed with two messages in his outbox. A mention was not pushed for as long as the channel was lively.
- **Cause.** A first subscription names the device's heads, so that old history is not pushed. The keeper waited for his unsent head, and each new message extended that wait.
- **Fix.** The phone names the heads that its log would have without its outbox. A keeper extends the wait only while its log still has a head under the named ones, which bounds it for older phones.
- **Tests.** `TestAMentionDoesNotWaitForTheSubscribersUnsentMessages`, and the case `pushes/mention_is_pushed_while_subscribers_message_is_unsent`.
- **The same mistake elsewhere.** Drawn seed 202000066 with `--mentions` lost a mention's push. A rolled-back phone had forgotten its subscription and named its heads again, which cancelled the pushes that it was owed. A keeper now takes the heads only with a subscription that it lacks: `TestAnOlderCopyThatSubscribesAgainIsStillOwedItsMentions`.
