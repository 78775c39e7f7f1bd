# An author that filled its disk while cut off never confirmed or sent again

- **Found by** a model acting as tester, on real nodes (`cases/disk_full/full_outbox_is_confirmed.py`).
- **How it showed.** The other member got all 1,178 messages. The author kept 1,021 in its outbox, and each send gave 507, also after a restart.
  The outbox's new copies of packed bundles made it worse: an author with 6 MB free filled the disk by itself, which c127f9f does not.
- **Cause.** A message was saved if its three copies in the outbox fitted. It can be confirmed only once it is in the log, and nothing kept room for that.
- **Fix.** The reserve holds room for the record of each saved message that the log lacks, and gives it up for that record only. A full disk gets no copy of a packed bundle.
- **Test.** `TestOutboxThatFillsTheDiskIsLoggedAndFreed`, whose six variants fail without this fix and the next. The case passes with each of its triggers (real).
- **Cost.** The case's 16 MB take 862 unsent messages. On a full disk, saved messages may again rest on one record of the log.
- **What is left.** If a carrier packs the backlog behind others' messages for which the disk has no room, it still waits for room. That is from reading, and was not run.
- **Not built.** Deleting the outbox's spare frees about enough, but takes a copy of messages that may be nowhere else.
- **Tried later, for a program that takes every freed block** ([patch](../patches/padded-log.patch)). `Save` pads the log with zeros, which the message's record overwrites, so no block is ever freed. That passes
  `TestSavedMessagesBesideAProgramThatWinsAllFreedRoom`, but is no fix (simulated). A start cuts the padding off, so 20 of 20 messages stayed unconfirmed, and it took the zeros for damage, which begins a needless recovery.
  Under a byte limit the segment closes with its padding in it, and 16 of 20 stayed. Padding that outlasts both needs a new format of the log. The test is still expected to fail.
