# Every transfer failed once the system had emptied the app's cache

**Found by** a tester.

**The cause.** The manual puts the folder for transfers among the app's caches, which a phone may delete at any time. Only `files.New` made that folder.

**The fix.** Each transfer makes it if need be.

**Tests.** `TestATransferMakesItsFolderAgain`, and `cases/attachments/transfers_outlast_a_cleared_cache.py`.
