# Followers that were turned away asked again without end

- **Found by** a real run of 100,000 phones, in which each keeper got 2,500 reads a second with no new message anywhere.
- **Cause.** Such a follower read again every 0.3 s until it had linked, and a phone that is short of CPU puts off linking. Many were turned away, since keepers that were full of one channel's backlogs declined to mirror any other.
- **Fix.** The pause doubles while nothing is new. Backlogs no longer count against a channel that has only followers. [The journal](../draining-a-crowd.md) has the figures.
- **Tests.** With its part of the fix switched off, `TestALateFollowerThatIsTurnedAwayAsksEverMoreRarelyAndStillGetsNews` counted 331 packets where it allows 60, and the scene of
  `TestAQuietChannelGetsMirrorsWhileAnotherChannelsBacklogsFillTheLines` had one mirror where the test needs three.
