# A restart revived gaps whose commit had failed

- **Found by** reading, in search of the cause of seed 98001309 of `--keepers --previews --mirrors` (simulated, at 3c3f4da0). There a phone logged a message with no mark, and listed it as a gap after a power loss. The seed no longer draws that, so we have not shown that this was its cause.
- **Cause.** A commit can fail after it has replaced the first copy of the file of gaps. The node then drops the waiver, and logs those messages as usual. A restart reads the file, and reports them as given up. Any way of giving up can do this.
- **Fix.** The next commit writes that file again.
- **What is left.** The node skips that write if the commit failed for lack of room, since a full disk must go on committing. A crash in the middle of the next commit can also leave the gaps. Neither loses a message.
- **Test.** `TestARestartDoesNotReviveAWaiverWhoseCommitFailed` failed without the fix.
