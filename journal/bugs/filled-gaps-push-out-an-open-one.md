# Gaps that had been filled pushed an open one out of the list

- **Found by** a model acting as tester, at 0fe3b940, as a lead. It saw that about 4% of a refill's filled gaps never got their mark.
- **How it showed.** Only in a test of the store. Past 4,096 gaps the store forgot its lowest open gap, and kept thousands that had come. The member would then never ask for that history again.
- **Cause.** Filled gaps went first, but only those with a mark. A gap got none if it came before its cite was on disk, or if it was a previewed message. One skip can make 1,000 of those.
- **Fix.** When the list overflows, the store looks its gaps up in the log.
- **Test.** `TestGapsThatHaveComeMakeRoomBeforeAnOpenOne` fails without the fix.
- **Cost.** About 4,096 look-ups for each 512 new gaps, once the list is full.
