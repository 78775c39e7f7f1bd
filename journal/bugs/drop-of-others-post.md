# A drop of another key's post succeeded and did nothing

- **Found by** a model acting as tester, at 62545ba5. bd7c819 does it too.
- **How it showed** (real). Ann muted Bob and dropped a post of Cat's. She got 204, and the post stayed.
- **Cause.** The check of dropped posts looked only at those of the lowered key.
- **A first fix was undone,** because it failed `TestRecordsOutliveDamageAndBackups`. That test relied on the bug. Two members post at once, so it did not know which entry was the spam, and dropped both. It then expected the bystander's post to stand. It now finds the spam by its author, and checks the same results.
- **Fix.** The call looks at every post that it names, and refuses before anything is signed. A purge must not be held up, so beside `RedactAll` the call takes effect and then reports the post that stays.
- **The same kind.** `Revoke` ignored `Drop` and `RedactAll`, and `SetRole` ignored `Except`. They now refuse those options.
- **Tests,** seen to fail before: `TestADropOfAnotherKeysPostIsRefused`, `TestADropOfAnotherKeysPostBesideAPurgeIsReported`, `TestAnOptionThatACallWouldIgnoreIsRefused`; case `moderation/drop_of_others_post_works_or_fails`.
- **Left.** A node cannot tell who wrote a post that it lacks, so it takes such a post for the lowered key's.
