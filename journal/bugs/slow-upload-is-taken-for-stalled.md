# A slow or interrupted upload always failed

**Found by** two testers.

**What happened.** On 64 kbit/s over HTTP/2, or on 32 kbit/s with Android's send buffers, each try was cut off after a minute, although bytes moved all the time. After 20 s without signal, an upload to a mock of Amazon's S3 ended with `file_refused`.

**The cause.** Movement was measured by reads of the request's body. HTTP/2 reads 512 KiB at once, and so does a large send buffer. And S3 reports an idle upload with status 400, which passed for a refusal.

**The fix.** Each read is at most 16 KiB, and a fall in the kernel's count of unacknowledged bytes is movement too, on Linux, Android, macOS and iOS. S3's `RequestTimeout` and `IncompleteBody` are tried again.

**Tests.** `TestASlowUploadTakesOneTry`, `TestAnUploadThatTheStoreHasTimedOutIsRepeated`, and three cases in `cases/attachments`. The call for macOS and iOS was only compiled.

**A fault of the first fix.** It counted any change of the kernel's queue. Over HTTP/2, each further request wrote into the same dead connection, and so kept all of them waiting. A tester showed that with a tap every 25 s. Only a fall counts now, and a request that is cancelled after 10 s of silence closes its connection.
`TestBytesThatPileUpAreNoMovement` and `cases/attachments/taps_keep_no_dead_connection_alive.py` show it.
