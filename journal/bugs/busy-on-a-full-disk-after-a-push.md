# After a push, Send on a full disk waited 10 s and said busy

- **Found by** a tester, which was a model, by reading.
- **How it showed.** After `Node.OpenPush` on a full disk, `Send` took 10 s and failed with `ErrBusy`, whose code is `busy`. The promise is `full`.
- **Cause.** A send waits until the log has the pushed message, or one that it answers. A full disk cannot take that, and the wait came before any look at the disk.
- **Fix.** Where a send would wait for either, and the channel's last write has found the disk full, it fails with that error at once.
- **Cost.** None.
- **Test.** `TestAReplyToAPushOnAFullDiskSaysThatItIsFull`. Its first form passed without the fix, since `ErrBusy` is an `ErrFull` too. It now refuses the error that it got then.
- **A regression,** found by seed 950108 of `--helpers`: the fix also replaced the errors of ordinary answers, for as long as the store remembered a full disk. It now applies only while a pushed message is awaited. The seed failed without that, and passed with it. `TestSeedInWhichAFullDiskCannotLookUpAnAnswer` pins another seed, which also fails without it.
