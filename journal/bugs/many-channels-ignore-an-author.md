# Faults came with the turns of many channels

- **Found by** testers, which were models, in the first half hour after [that change](../thin-lines-take-turns.md). None was released.
- **An open app with over 16 channels never heard an author who could reach it, but not the keepers.** It no longer linked for staying open, and ignored the dials of members that know the fleet.
  Now a member whose keepers are silent says so in its hellos, and such an app answers it. The message takes 2 s (real). With an introducer it took 33 s or did not come, so such channels link after 20 s as they did before.
  `TestAnAppInManyChannelsHearsAnAuthorThatCannotReachTheKeepers` and the case `keepers/open_app_in_many_channels_hears_author_without_keepers` show it.
  An author of an earlier release does not say so, and one that cannot dial the app directly is still not heard.
- **An owned channel spun while it waited for its turn,** since a new record asked for a look in every tick. `TestAnOwnedChannelWaitsForItsTurnWithoutSpinning` shows it.
- **With four channels, short runs still did not add up,** as in the last release. A channel that had caught up linked while the others were still at work, and four long uploads shared the line so that none ended.
  Now a node that was opened awake links only once all its channels have caught up. On a thin line one channel uploads at a time, and no look counts as stuck while any channel's backlog or upload moves.
  Four messages of 5 KB take 4 to 9 runs of 2 s, 2 s apart, on 64 kbit/s, where 25 runs had brought one. `TestShortRunsOfAFewChannelsWithLongMessagesAddUp` and the cases `short_wakes/short_runs_*_in_four_channels` show it.
  Such runs still receive three to five times the bytes that they lack.
  **It stayed open for runs that are only 0.7 s apart,** [until later](close-runs-never-upload.md). Once one run has linked, every later one does. The likely cause is that the keepers' repeats on those links fill the start of the next run, which takes that for silence.
- **After a dead spot or a rolling restart of its keepers, such an app kept hundreds of links.** It now returns to its visits once the keepers serve it. `TestAnAppInManyChannelsKeepsNoLinksAfterADeadSpot` and the case
  `keepers/open_app_opens_no_links_in_a_rolling_restart` show it. It still dials them all first, and on 128 kbit/s those links keep the looks from ending. That was [fixed later](a-dead-spot-fills-the-line-with-links.md).
