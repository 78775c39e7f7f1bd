# A tab called messages saved in a folder that had been deleted

**Found by** a tester, with Chromium.

**What happened.** The site's data was cleared, and the app loaded in a second tab within two seconds. The first tab's `send` went on succeeding, and a message that it wrote offline was gone after a reload.

**The cause.** The worker and its tab asked only whether the folder had a `table-a`. A directory handle finds whichever folder now has its path, and the second tab's worker had just made a new one. The first worker's open files were the deleted ones.

**The fix.** Each folder has an empty file that is named for its random ID, and both look for that. The worker also looks before it opens a stored file, which could otherwise be the new folder's. A folder of an earlier release gets the file when it is next opened with room to spare.

**Tests.** `TestWebSavesNothingInAFolderThatWasDeletedAndMadeAgain`, and `cases/browser/tab_saves_nothing_in_a_deleted_folder.py`.
