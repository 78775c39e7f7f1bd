# A file that took writes and failed its reads was fetched without end, and the status hid it

- **Found by** a model acting as tester, as leads in [the write-off of a bad sector](bad-sector-stops-trimming.md).
- **How it showed.** After a write-off `DiskError` was empty while reads still failed, and about 27,000 packets went by in 50 s (real). A pair sent 16.7 MB a minute (simulated).
- **Cause.** A record counted as mended once it was written. The next read found it damaged again. And the write-off ended the fault, which was all that the status showed.
- **Fix.** In a file that was written off, a record is mended only if it reads back. Otherwise it is fetched again a minute later. The status shows the read error while that file has a damaged record. The pair now sends 43 KB a minute (simulated).
- **Test.** `TestFileThatCannotBeMendedIsShownAndRarelyFetched` fails without the fix.
- **Cost.** A reader can wait a minute longer once the file works again.
- **A lead that led to no change.** Can the write of whole blocks destroy readable data? By the code, it follows only a failed write, reads each block again, and zeroes only those that fail then. So mending one record does end the chance that another in the same unreadable block comes back by itself. The system offers no way to write a part of such a block.
