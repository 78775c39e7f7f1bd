# A journal that was staged again set a log's mark back

**Found by** a tester, in seed 133100214 of `--owned --previews`. It was not shown on real processes.

**What happened.** After a start, a log's mark had gone from 6,029 back to 4,559. A damaged bundle after that mark passed for a torn write, so the log was cut, and a stored position was refused as stale.

**The cause.** The journal stores a new file's first write with the length of its header, so that a replay can keep a later header. When it copied what it still owed into a new journal, it wrote that length as 0. That happens after a failed sync, and at each start with 512 or more owed files, as on a keeper.

**The fix.** The length stays with the bytes that are owed. The tester's patch kept it with the file, which has the opposite fault: once a later header has gone through the journal, as an outbox's does, the replay must write that one, and not keep the file's. So a journaled header resets the length.

**Test.** `TestAJournalThatWasStagedAgainKeepsAFilesLatestHeader`, in both directions. The seed passes too.
