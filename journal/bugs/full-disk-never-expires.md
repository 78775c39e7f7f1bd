# A full disk stopped retention for good

- **Found by** a model acting as tester, at c127f9f (`cases/disk_full/messages_still_expire.py`).
- **How it showed.** A burst filled the volume of a member that keeps 20 s. After 100 s and a restart nothing had expired, and sends and a new budget gave 507.
- **Cause.** A trim seals the segment and records its IDs before it deletes, and both take room.
- **Fix.** A node keeps one file, `reserve`, as large as its neediest channel wants: an index, the IDs and the small files. No record or message is taken while that file is short.
  A commit that has history to delete from a full disk borrows the room, does only that, and gives back what is left. So does the writing of a budget.
  A channel with no limit wants an eighth of its log at most, so that a first limit can be set on a disk that is already full.
- **Test.** `TestHistoryIsTrimmedFromAFullDisk`, whose three variants fail without the loan. The case passes (real).
- **Cost.** The disk is full that much sooner: about a quarter of a MB with a small limit, and several MB with full segments of short messages. A budget does not count the file.
- **What is left.** A segment that must lose only its front needs room for the rest, which the reserve may not cover. An age limit takes it whole later.

| Not built | Why |
| --- | --- |
| Delete first, and record afterwards | A crash between leaves history whose IDs are unknown, so a message is delivered twice or skipped |
| A reserve for each channel | It adds up over thousands of channels, and another channel's appends take the room while it is lent |
| A fixed size | Too large for a small volume, or too small for a full segment's index |
| A file of zeros | A file system that compresses keeps no room for it |
