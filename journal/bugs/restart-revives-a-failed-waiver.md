# A restart revived gaps whose commit had failed

- **Found by** reading, in search of the cause of seed 98001309 of `--keepers --previews --mirrors` (simulated, at 3c3f4da0). There a phone logged a message with no mark, and listed it as a gap after a power loss. The seed no longer draws that, so we have not shown that this was its cause.
- **Cause.** A commit can fail after it has replaced the first copy of the file of gaps. The node then drops the waiver, and logs those messages as usual. A restart reads the file, and reports them as given up. Any way of giving up can do this.
- **Fix.** The next commit writes that file again.
- **A second fix.** The node skips that write if the commit failed for lack of room, since a full disk must go on committing. A crash in the middle of the next commit can also leave the gaps. No order of writes closes that, since the log's records may reach the disk before their commit.
  So a start now retracts each listed gap whose record in the log has no mark. A true gap is always logged with one.
- **What is left.** A false gap stays if its bundle is marked for another, true one. The failed commit's other gaps stay too, as if it had succeeded. Neither loses a message.
- **Tests.** `TestARestartDoesNotReviveASkipMarkerWhoseCommitFailed` failed without the first fix, and `TestAStartRetractsTheGapsOfAFailedCommitThatWasNotUndone` without the second.
