# On FAT, quiet channels refused every send

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** On exfat-fuse, with 60 channels and the volume's cache emptied, 18 sends failed with "deleted or moved" (real).
- **Cause.** A file was known by its inode number, which FAT draws anew whenever the file enters the cache.
- **Fix.** A sync compares the path with the open descriptor as it is now. A file that is opened again may have another number, if its size, its time and the node's folder are the same.
- **Tests.** `TestAFileIsKnownAgainUnderAnotherInodeNumberIfItIsUnchanged`. The run on exfat-fuse took 42 of 60 sends before, and 60 after. macOS was not tried.
- **Cost.** One more `fstat` for each sync, and for each descriptor that is closed.
