# A visitor stopped linking for a half-done search while its keepers were busy

- **Found by** `skein-lab fuzz --brief`, seeds 57021850 and 57030618, soon after 027ec258.
- **How it showed** (simulated). With keepers on 13 kbit/s, two phones had undecided gaps after 40 minutes, with about 70 messages behind them.
- **Cause.** Only an ID that keepers deny was a reason to link, and the pass that leads to that never ended.
- **Fix.** So is a search that has found no holder yet. And a visitor that gets no page asks for its gaps by name, which busy keepers do deny.
- **Test.** Seen to fail before: `TestASearchUnderWayIsANeedThoughKeepersHaveDeniedNothing` and `TestBusyKeepersDenyWhatIsAwaited`.
- **Cost.** Such a phone links in each wake, until the search ends.
