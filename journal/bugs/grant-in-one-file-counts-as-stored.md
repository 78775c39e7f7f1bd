# Messages were saved under a grant that was not durable

**Found by** a tester, in seed 132100160 of `--owned --previews`. It takes two failed syncs and two power losses, and was not shown on real processes.

**What happened.** The write of a Grant failed, and at the next start only one of the two files of records had it. The member wrote seven messages under it. The rewrite of the files failed too, and a power loss took the Grant. The messages then waited for ever, with no report.

**The cause.** A start took every record that it could read for stored.

**The fix.** The reader of the two files says up to which entry both agree. If there are further ones, it syncs what is there. Only if that fails does a grant, join or invite after that entry count as unsaved until both files have been written anew, so no message is saved or logged under it meanwhile.
The tester's patch went by the entry that marks a write as finished. That misses a record which stands before such an entry in the same write, as in every rewrite.

**A regression.** The first fix had no such sync. A tester deleted one of the files on a full disk, and a writer was then a reader until there was room for the rewrite.

**Tests.** `TestALoneFileOfRecordsCountsAsDurableOnceItHasBeenSynced`, `cases/disk_damage/one_lost_file_of_records_keeps_the_role.py`, `TestAGrantThatOnlyOneFileHasCountsAsStoredOnlyAfterARewrite` and `TestMatchedEndsWithTheLastEntryThatBothFilesHave`. The seed passes too.
