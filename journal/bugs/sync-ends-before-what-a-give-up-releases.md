# A `Sync` ended a moment before a message that a give-up had released

- **Found by** `skein-lab fuzz --brief`, seed 57030601, soon after 027ec258.
- **How it showed** (simulated). Keepers ended a `Sync`, and a kept message became readable 0.3 s later.
- **Cause.** The phone gave up the keepers' head together with a lower gap. The look ended at once, while what had waited at that gap was still being synced.
- **Fix.** A given-up head counts once the lower messages are on disk.
- **Test.** Seen to fail before: `TestASyncThatAGiveUpEndsCoversWhatThatReleases`.
- **Cost.** That `Sync` waits for one more commit.
