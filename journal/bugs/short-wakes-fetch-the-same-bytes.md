# Short wakes fetched the same bytes again, at mirrors and after a change of keeper

- **Found by** two testers, which were models. Beside mirrors, a phone that had trimmed its log downloaded 7.8 MB in twenty wakes, and got no news. Another got neither of two long messages in 25 wakes, since two keepers had logged them in opposite orders.
- **Cause.** A phone stored how far a read had come only for seats. And it stores the start of only one long bundle, which the other keeper's first bundle replaced.
- **Fix.** One stored position serves all mirrors, since they copy one seat. A holder first sends the bundle of which the reader has the start. A keeper of an earlier release does not.
- **Tests.** `TestShortWakesGetThroughWhatTheReaderHasAtAMirror`, `TestALongBundleIsFinishedAtAKeeperThatHasLoggedAnotherFirst`, and the cases `short_wakes/short_wakes_add_up_beside_mirrors` and `partial_bundle_outlasts_change_of_keeper`.
