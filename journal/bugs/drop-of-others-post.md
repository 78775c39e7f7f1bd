# A drop of another key's post succeeded and did nothing (open)

- **Found by** a model acting as tester, at 62545ba5. bd7c819 does it too.
- **How it showed** (real). Ann muted Bob and dropped a post of Cat's. She got 204, and the post stayed.
- **Cause.** The check of dropped posts looked only at those of the lowered key.
- **Tried and undone.** Refusing the call fails `TestRecordsOutliveDamageAndBackups`, which makes such a call and expects it to succeed.
- **Test.** Case `drop_of_others_post_succeeds`, expected to fail.
