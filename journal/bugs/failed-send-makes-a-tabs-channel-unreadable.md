# On a full quota, one failed send made a tab's channel unreadable

**Found by** a tester, with Chromium.

**What happened.** A user's first message in a channel failed with `full`. After a reload the channel was set aside, so the app could neither read it nor discard it.

**The cause.** Making a file entered its name in the folder's table first, and left it there when the stored file could not be made. Opening that name then tried to make the file, which needs quota.

**The fix.** The stored file is made first. A folder that already has such a name opens whole once there is room, as before.

**Tests.** `TestWebReadsItsLogAfterAFirstSendHasFailedOnAFullQuota`, and `cases/browser/tab_reads_its_log_on_a_full_quota.py`.
