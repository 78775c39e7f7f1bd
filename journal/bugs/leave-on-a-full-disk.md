# `Leave` on a full disk failed, and half happened

- **Found by** a model acting as tester.
- **How it showed** (real). `DELETE` gave 507, a retry 404, and the channel was back after a restart. With a neighbour in reach it gave 507 although it deleted the copy.
- **Cause.** The channel ended for the app before the departure was stored, and the call returned the error of that write whatever followed.
- **Fix.** The channel ends for the app once the departure is stored or the copy deleted. If neither happens within 2 s, the departure is taken back and the call fails.
  A marker file that needs no room was the other option. It would have freed no space either, and added a state to every backup and start.
- **Test.** `TestLeaveOnAFullDiskEitherDeletesOrChangesNothing`, seen to fail before.
- **Cost.** On a full disk with no heir in reach, the app must call `Discard` or make room. A join waits while a `Leave` is being stored.
