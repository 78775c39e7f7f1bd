# A skip made a sound node take itself for an older copy

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** After a skip, every send was refused with "another member holds a later message from this folder" (real, 3 of 3 runs).
- **Cause.** A member lists what it sends until its first round with neighbours. If it fell asleep just after that round, the list stayed and went stale. The skip's cut covered its later messages, and was compared with the last of the list. A member that only visits keepers got there too, once the list was full.
- **Fix.** The cut is compared with the last message that the member has written, listed or not.
- **Tests.** `TestASkipTakesNoSoundNodeForAnOlderCopy` fails without the fix. The case is `restores/skip_starts_no_recovery`.
- **Cost.** None.
