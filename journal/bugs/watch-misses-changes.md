# `Watch` missed changes

- **Found by** two models acting as testers, at c127f9f.
- **How it showed.** A status stream kept saying that an introducer was untried, that nothing was parked, or that the channel was busy, while a `GET` said otherwise (real).
- **Cause.** Each field needed its own event. Some follow from the clock, and an introducer belongs to no channel.
- **Fix.** Besides taking events, a watcher compares the status once a second, without its measurements, and yields if it differs. So a field that is added later cannot be missed either.
- **Not chosen:** three more events. They cure the three cases and leave the cause.
- **A slip.** At first an overdue check took the place of the announcements, so a slow watcher never heard that a channel was left. A new tester found that.
- **Tests.** `TestWatchYieldsAChangeThatComesWithNoOther`, `TestSlowWatcherHearsThatAChannelWasLeft`; cases `status/watch_reports_each_change` and `status/watch_reports_introducer_changes`.
- **Cost.** A process that watches wakes once a second, and takes one status for each channel watched. No packet is sent. Such a change is up to 1 s late.
- **Since then** it compares [only the channels that were touched](../resting-node.md).
