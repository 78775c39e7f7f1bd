# After a dead spot, an app in many channels filled its line with links

- **Found by** a tester, which was a model. It was a known issue.
- **How it showed** (real). After 10 s without signal, an app in 100 channels on 128 kbit/s got and sent 480 KB each, and was not synced 30 s later.
- **Cause.** Every channel had taken its keepers for dead. The mesh tries a dead line every 400 ms, and the sessions had backed off to many seconds. So 300 links came up first, and starved the looks that would have ended them.
- **A first try** redialled the sessions at the first link, and had each channel leave the mesh once they worked. That changed nothing: all links were up within a few round trips, before the sessions were.
- **Fix.** The first link to a silent keeper takes all such channels back to their visits at once, and redials the sessions. A channel does that once, until its keepers have ended a look.
- **Result** (real). 72 KB down and 68 KB up, no links at any check, and all channels synced after 6 s.
- **Tests.** `TestAnAppInManyChannelsOnAThinLineIsSoonSyncedAfterADeadSpot`, which failed before, and the case `keepers/open_app_opens_no_links_after_a_dead_spot`.
- **Cost.** If two keepers are really dead, such a node links to the third, gives that up, and links again about 2 s later.
