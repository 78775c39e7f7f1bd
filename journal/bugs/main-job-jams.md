# A busy channel with keepers stayed jammed after its load

- **Found by** a model acting as tester, [in the main job](../main-job-with-brief-wakers.md). bd7c819 has it too.
- **How it showed** (real). Fifty phones at 300 messages a second got a quarter to a half of that, and took minutes to settle.
- **Causes.** A moment's shortage of CPU split the log into a branch for each author. All members then asked each other for single messages, which kept the
  machine full. The keepers, which could have ended that, got nearly nothing from each other, and authors sent them the same backlogs again and again.
- **Fixes.** A member that is stuck catches up from the keepers, without links. A keeper fetches pages from its siblings. It answers a deposit only once that is packed.
  [The design](../jams-with-keepers.md) has the figures.
- **Tests.** `TestAJamEndsWithItsLoadInAChannelWithKeepers` and `TestAKeeperCatchesUpThoughItsLinksBringNoBundles` fail without the fixes.
- **Cost.** Such a member gets no ephemeral messages and serves no neighbour, for up to a minute at a time. From then on it treats the channel as a large one:
  what it writes on a visit enters its log only once it has caught up, or a keeper has said that the channel is calm. A summons has one more flag, which older nodes ignore.
