# Where should the store be split?

**Problem.** Package `store` had 11,600 lines, in which every file could reach every field of one `Store`.

**Result.** Seven packages now own the files, in 4,300 lines, and know nothing of a `Store`. That keeps 7,800, and decides what a start, a commit and a repair do.
Twenty drawn seeds gave the same report, byte for byte, before and after.

The plan had been to take out the outbox and the past whole. A listing of each function's uses showed why that fails. The outbox's recovery asks the log about cites, returns own messages from it,
and may cut it. A trim scans segments. Each would have needed an interface as wide as the store. But the code that reads and writes one kind of file needed only the folder's name, and
for the outbox's scan two callbacks. So the line runs there.

**Not gained.** The parts export many fields, since the store still sets them. So the compiler checks the direction of each use, and not each invariant. The whole grew by 4%, mostly by imports.
The tests still go through a `Store`. Settings and former memberships still have their own code for twins.
