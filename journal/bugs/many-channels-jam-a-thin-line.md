# A phone with many channels never synced on a thin line

- **Found by** a tester, which was a model. With 200 channels on 128 kbit/s, a phone had 90 to 183 of 600 messages after 90 s, and filled its line both ways. An open app with 200 quiet channels also spent 1 to 3 MB on links.
- **Cause.** All channels looked at once, and their calls waited behind each other. Each took that for dead keepers and dialled links, which starved the rest.
- **Fix.** The channels [take turns](../thin-lines-take-turns.md), and a node with over 16 of them does not link merely for staying open, in channels with no introducer.
- **Tests.** `TestManyChannelsSyncOnAThinLineWithoutLinks`, `TestShortRunsOfManyChannelsAddUpOnAThinLine`, `TestAnAppThatStaysOpenInManyChannelsLinksOnlyOnceItsKeepersDie`, and the case `short_wakes/many_channels_sync_on_a_thin_line`.
- **Cost.** On a fast line, 400 channels take about four rounds of calls. Such a node gets ephemeral messages from its keepers, and keepers of earlier releases pass those on only in large channels.
