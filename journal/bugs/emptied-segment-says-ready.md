# A keeper with an emptied segment said that it was sound

- **Found by** a model acting as tester, at bd7c819, as a lead.
- **How it showed** (simulated). A closed segment was cut to nothing while its keeper was down. The keeper started with nothing broken, and never fetched those messages again.
- **Cause.** A start looked only for a closed segment's name. Reads find the rest, but nobody reads a keeper's old history until a second keeper needs it.
- **Fix.** A keeper's start also checks each closed segment's length.
- **Test.** `TestAKeeperMendsAnEmptiedSegmentAsItStarts` fails without the fix.
- **Cost.** One more file is opened for each closed segment.
- **Left.** Bytes that go bad in place are still found only by a read.
