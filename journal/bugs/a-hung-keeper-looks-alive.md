# Beside a keeper whose disk hung, followers got nothing and said that they were synced

- **Found by** two testers, which were models. In a channel of 140 phones, 31 of 118 followers lacked a kept message after 25 s, and reported `synced`.
  The same keeper also held up catch-ups for minutes, and uploads of over 3 KB for good.
- **Cause.** The keeper's fronts went on acknowledging packets while its engine or its commit hung. A phone took that for progress, and took a silent watch for no news.
  The watch was meant to be a second source. But a third of the phones followed the very seat that they watched, or a mirror of it.
- **Fix.** A keeper that ends no step or no sync for 3 s [takes and sends no packet](../a-sick-keeper-looks-dead.md). A keeper holds a watch only while it has all that a sibling had 4 s ago.
- **Tests.** `TestFollowersAndMirrorsGoOnBesideAKeeperWhoseDiskHangs`, `TestPhonesCarryTheChannelBesideTwoKeepersWhoseDisksHang`, `TestAKeeperThatFailsToCopyFromItsSiblingsVouchesForNobody`,
  `TestAKeeperLooksDeadOnceItsEngineEndsNoStep`, and the case `disk_slow/followers_outlast_one_keepers_hung_disk`.
- **Cost.** `skein fleet status` shows a stalled keeper as one that does not answer, and only its own health check says why. One that stalls for over 8 s is fenced, and compares with its siblings when it returns.
