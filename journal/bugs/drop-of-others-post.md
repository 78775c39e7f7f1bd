# A drop of another key's post succeeded and did nothing

- **Found by** a model acting as tester, at 62545ba5. bd7c819 does it too.
- **How it showed** (real). Ann muted Bob and dropped a post of Cat's. She got 204, and the post stayed.
- **Cause.** The check of dropped posts looked only at those of the lowered key.
- **Fix.** It looks at all that the call names, and refuses before anything is signed.
- **Test.** `TestADropOfAnotherKeysPostIsRefused`, seen to fail before, and case `drop_of_others_post_succeeds`.
- **Left.** Beside `RedactAll`, `Drop` is not checked, since a purge must not be held up. The author of a post that the node lacks is unknown.
