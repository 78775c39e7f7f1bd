# Duplicates outlast every wake

- **Found by** seed 93200178 of `--brief --tunnels`, on a build with the feed (simulated). It was never released.
- **How it showed.** A phone was sent the same first kilobytes in each wake for 40 minutes, and never got the last 19 to 41 messages.
- **Cause.** A reader's position is its own log. This phone had got two branches from its neighbours, and the keeper had logged them in the other order. So each read began with a whole branch that the phone had.
  That moved nothing in its log, and the keeper's small budget allowed about 4 KB in a wake.
- **Fix.** While a read brings nothing new, the reader stores the last position that the keeper has named, and the next wake asks from there. Such a read has positions 1 KB apart at first, in place of 8 KB.
  The stored position is only a hint. If it is wrong the read begins too late, which gaps and heads show as usual.
- **What failed.** Giving every read the close positions took `TestAPositionServesAtAnyKeeperWhateverItsOrder` over its bound of 1.25 bytes sent for each one logged.
- **Test.** `TestShortWakesGetThroughWhatTheReaderHasInAnotherOrder`, seen to fail.
