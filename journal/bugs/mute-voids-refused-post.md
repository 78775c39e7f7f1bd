# A mute voided a confirmed post that full keepers had refused

- **Found by** the model that rewrote the calls.
- **How it showed.** A waking moderator synced by keepers and got 204, while the post's holders were online (real).
- **Cause.** Such a Sync covers only what is kept.
- **Fix.** Keepers name what they have no room for, and a lowering waits for that.
- **Tests.** `TestAMuteWaitsForAPostThatTheKeepersHaveRefused`; case `moderation/mute_spares_post_that_keepers_refused`.
- **Cost.** None.
