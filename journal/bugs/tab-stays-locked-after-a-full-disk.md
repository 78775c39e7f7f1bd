# After a full disk, or a deletion of its files, a tab's node stayed locked

**Found by** a tester, which was a model, with Chromium.

**What happened.** The device's disk was full for some seconds. Every call then failed with `locked`, also after a reload, until the whole browser restarted, and saved messages stayed unsent. The same followed when the browser deleted the site's file systems alone.

**The cause.** There were two.

1. On a full disk Chromium cannot open its directory database, and `getFileHandle` says `NotFoundError` of a file that exists. The node took that for a deleted folder, and ended its worker.
2. Chromium never releases the lock of a handle that is closed while it cannot find the file. So every file that this worker had open stayed locked.

A probe with no Skein code gave these answers (real):

| State | Looking up a file | Listing the root | Making a file in the root |
| --- | --- | --- | --- |
| Disk full | `NotFoundError` | `InvalidStateError` | `InvalidStateError` |
| Deleted | `NotFoundError` | Empty | Works |
| Deleted, with a full quota | `NotFoundError` | Empty | `QuotaExceededError` |

**The fix.** Only a listing that lacks the name counts as a deletion. Making a file, which was the first idea, cannot tell in the third row. While the browser cannot tell, syncs fail with `ErrFull`, and such an error is not blamed on stored bytes.

That alone would leave the leak to any reload on a full disk. So handles are opened as `readwrite-unsafe`, which a leaked lock does not keep out. The files then no longer keep a second worker out, and a Web Lock that the worker itself holds does that.
Chromium gives new workers a new set of Web Locks after it has cleared a site, so a worker finds its folder's marker before its first use of a lock, and opens no other folder. Workers of the last release take exclusive handles, which conflict with the new ones in both directions.

A leaked lock still keeps a file from being removed. The node and `destroy` empty such a file, so that neither a redacted text nor the key stays. A folder whose files are all empty opens as a new one.

**Chromium also crashed,** which a run with random faults showed after the fix above. The listing and the new mode were both suspected, and builds without each crashed as often. The cause is making or removing a file on a full disk: the crash follows when Chromium's database takes the name, and then fails to take the folder's time.
So the node first tries to write 16 KB. If that fails it makes no file, and empties a file in place of removing it. With a random amount in that database, the last release crashed the browser in 5 of 9 runs, and a page with no node in 1 of 9. The node now did so in 0 of 18, and the database never failed (real). Another script of the site can still bring that about. No test in CI shows this crash.

**Firefox** has no leak, but gives "not found" or an unknown failure on a full disk, which came out as `internal`. Any failure to open or write a file in a folder that still exists is now `full`, with the browser's own words.

**Cost.** A failure of the storage that has another cause is called `full` too.

**Tests.** `TestWebGoesOnAfterAFullDisk` and `TestWebLearnsThatItsFilesAloneAreDeleted`. The cases are `tab_goes_on_after_a_full_disk`, `tab_learns_that_its_files_are_deleted` and `firefox_tab_calls_a_full_disk_full` in `cases/browser`. CI does not run Firefox.
