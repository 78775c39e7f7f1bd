# A failed write of the neighbours was not tried again

- **Found by** a model acting as tester, by reading the code.
- **How it showed** (simulated). A creator with no introducer met its first member while its disk was full. After a restart it dialled nobody, though the disk had had room for a minute.
- **Cause.** The mesh counted its list as stored once it had handed it out, and the write's error was dropped.
- **Fix.** The write is tried again, ever more rarely, up to every 30 s.
- **Test.** `TestNeighboursThatAFullDiskRefusedAreStoredLater`, seen to fail before.
- **Cost.** None.
