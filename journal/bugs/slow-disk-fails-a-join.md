# A slow disk fails a join

- **Found by** a real run of 57,000 phones, in which about 1,800 shared each disk. Three failed to start, with "the disk does not answer".
- **Cause.** The node gives up an append after 10 s, so that a hung disk does not hold its mutex for good. The append of a join's settings fell under that rule, although it runs outside the mutex and nothing else waits for it.
- **Fix.** `Join` and `Create` try again each second while the disk reports that error, until the node closes. They already waited for a slow sync.
- **Test.** `TestJoinWaitsForADiskThatIsSlow` failed before the fix.
