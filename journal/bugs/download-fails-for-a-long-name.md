# `Download` failed for a file name of 225 to 255 bytes

**Found by** a tester.

**The cause.** The name of the partial file is 31 bytes longer than the destination's.

**The fix.** It takes only the first 200 bytes of that name.

**Tests.** `TestAPartialFileOfALongNameFitsAFileSystem`, and `cases/attachments/download_takes_any_legal_name.py`.
