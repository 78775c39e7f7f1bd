# On a full disk, confirmed messages went back to saved

**Found by** a model acting as tester, on real nodes: `cases/confirmation/confirmed_stays_confirmed.py`.

**How it showed.** The receipts for 600 messages came while the disk was full. After a clean restart, 587 of them were `saved` again.

**Cause.** A confirmation is a note that is appended to the outbox, and there was no room for it.

**Fix.** The outbox's mark now also holds a serial number up to which all messages are confirmed. It is overwritten in place, which takes no room. It uses the upper half of the mark's one value,
which is zero in older files.

**Test.** `TestConfirmationsOutliveARestartOnAFullDisk` failed before the fix. The case passes.

**Not covered.** A message that is confirmed while an earlier one is not, a full disk that refuses overwrites too, and a power loss before the note is written out. Such a message is confirmed a second time.

**Cost,** by the code and not measured. A write in place. Serial numbers have 32 bits between two rewrites of the outbox.
