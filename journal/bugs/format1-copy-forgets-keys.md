# A copy from the first release posted a retry twice

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** A folder was put back to a copy from before a send under cbd3bc4. After `Sync` the message was in its log, and the retry made a second.
- **Cause.** A key comes back by its message's stamp, and that release wrote none: its nonce is random.
- **Why the key cannot be known.** Take a send with an unknown key and that message's text. The message may have had this key, or another, and the folder and the channel are the same in both cases, byte for byte.
  To return the old ID loses a message in one, and to send posts twice in the other. Only a refusal is right in both.
- **Fix.** A folder of format 1 notes the last 256 such messages that come from other members after its upgrade. The first unknown key with the text of one is refused for good, with that message's ID. Other keys are sent.
- **Rejected.** Refusing every key. A second device from that time gets such messages too, and could never say "ok" again.
- **Tests.** `TestCopyOfFormat1RefusesARetryWhoseKeyItCannotKnow` fails without it. Case `upgrade/format1_copy_posts_once`.
- **Cost.** Such a second device has one send refused for each of those texts that it repeats.
- **Left.** The refusal is not the promised ID, so `upgrade_copy_forgets_first_keys` is an expected failure. If the app sends that text under a new key before it retries the old one, the retry posts twice: `TestCopyOfFormat1ThatWritesTheSameTextBeforeItsRetry`. So it does for a message older than those 256.

**Now a stated limit.** [No rule does better](../posting-once.md#what-no-rule-can-fix), so the tests expect the refusal. The case that expected the ID is deleted.
