# A full keeper spun on its journal, and hardly expired anything

- **Found by** a model acting as tester (`cases/disk_full/full_keeper_expires_many_channels.py`).
- **How it showed** (real). A keeper with 400 short channels had its volume filled. A minute after everything had expired it still had all 400 messages, and it used 0.9 cores throughout.
- **A wrong guess.** Trimming a small channel writes more blocks than it frees, so we suspected the reserve and the channels' probes. The reserve does run out, but trimming in place copes with that.
- **Cause.** A goroutine dump showed it. Each commit took about 25 s. On a full disk the journal cannot be emptied, since some of its notes have no files yet. Every channel that trims has the journal scrubbed of its folder.
  Each of those scrubs tried to empty the journal, which read both zones, and then read them again to zero that one folder's items. The zones had 64 MB each, and a channel needs several such commits.
- **Fix.** One pass in place releases all files that are settled, and notes what it has left, so the other channels' scrubs return at once. And a try to empty the journal no longer reads the zones if only notes are owed, since those are in memory.
- **Result** (real, on two cores of a busy machine). All 400 were gone 13 s after their expiry, for 0.3 cores. Two more runs took 5 s, and 49 s beside three other cases on the same cores.
- **Test.** `TestManyScrubsOfAFullDiskReadTheZonesOnce` fails without the fix, with 81 openings of a zone.
- **Left.** Each channel still probes the full disk once a second, and each commit tries once to write the notes.

## A scrub in place trusted a removal that was not durable

A sweep of 1,500 seeds of `TestNoFailureOrCrashLosesACommit` after that fix failed at seed 1271. The earlier code passes that seed, but has the fault too.
A try to empty the journal had removed both zones, and then failed to sync the folder. The scrub found no zones, and took that for success. A power loss brought them back, with the scrubbed texts and with an entry whose commit had failed.
A scrub in place now syncs the folder first. `TestAScrubInPlaceFailsUntilTheZonesNamesAreDurable` fails without that, on the earlier code too.

## The first fix broke `Leave` on a disk that takes no writes

That version let only a commit's first scrub try to empty the journal, and always swept all folders. `TestLeaveOnAFullDiskEitherDeletesOrChangesNothing` then failed in some runs.
A leave scrubs twice in one commit, and the second try succeeds because the channel's notes have been removed meanwhile. Reading on showed that a folder with nothing in the journal now needed writes too, which a volume that copies on write refuses.
A scrub is now skipped only if the last pass has left nothing of that folder's, and a pass writes only if the folder has something there. `TestAScrubWorksOnADiskThatTakesNoWrites` fails on the first version in both ways.
With that version the case took 10 s, for 0.3 cores (real, one run).
