# The status counted copies of delivered messages as parked

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** A member was synced, and yet showed parked messages that had waited ever longer.
- **Cause.** A bundle that waits for a lost one stays parked after all its messages have come another way, since something may still cite it. Nothing searches for that gap, and the status counted the bundle all the same.
- **Fix.** `ParkedFor` goes by the oldest bundle that has a message which the log lacks, and `Parked` leaves out the bundles that are older than that.
- **Test.** `TestParkedCopyOfADeliveredMessageIsNotCounted` fails without the fix.
- **Left.** While a new message waits, copies that came after it are counted too. An exact count would take a look-up for each parked message at each status.
- **Cost,** by the code and not measured. Each status looks up the messages of the oldest parked bundles.
