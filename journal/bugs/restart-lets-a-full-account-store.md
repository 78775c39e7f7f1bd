# A restart let a full account store more

**Seen.** An account had reached its quota of bytes, and a message waited. One keeper restarted. It took the message while it was still opening its channels, and the other two then copied it.

**Cause.** A keeper adds up a quota from its open channels, and one that opens on demand has few at first. Siblings copy whatever a keeper has logged, since that may have given a receipt. `--disk` had the same hole.

**Fix.** Until all channels are open, a keeper tells the authors under such a limit to ask again. It does not call the channel full, so no app is told of a refusal. Looks and reads are served as before.

**Tests.** `TestAFullAccountGetsNoRoomFromARestart` failed with the message on three keepers. `TestAMessageUnderAQuotaIsKeptOnceAllChannelsAreCounted` checks that the wait ends. No release had this bug.
