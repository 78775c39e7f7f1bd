# Why does a wiped keeper refill slowly on a starved core?

**The problem.** `cases/recorded/keepers_run.py` with the fault `wipe` failed three times in three on an overloaded machine. A keeper with 1,024 channels was not whole after a minute, where aa13b6f9 had taken 32 and 44 s.
We took that for a regression. **It was none.** With the whole rig on one core, aa13b6f9 was no faster, and failed four times in six. The same build took from 24 s to over 60 s, with the load of the host.

## Where the time goes

The wiped keeper had all tickets within 5 s, and its commits then ran without a break. Each channel takes about 17 syncs, 16 channels at a time.

| Step | Syncs for a channel |
| --- | --- |
| Its two files of settings, and its note of heads | 6 |
| Both files of settings again, only to add the folder's date of birth | 4 |
| Its log's folder, first files and first messages | About 6 |
| Its share of the journal | About 1 |

The joins were about a quarter of the disk's time. The commits of channels that the journal could not yet stand in for were most of the rest.

## What we tried

All runs are real, on a shared machine. The three keepers and their load share one core. The figures are seconds until the fleet is whole.

| Build | In turns | Side by side, each with a busy loop on its core |
| --- | --- | --- |
| aa13b6f9 | 27; 49; over 60 | Over 60 |
| Before the change | 24; 34; 40 | 53; 50; 37 |
| **With the date in the first write of the settings** | 25; 27; 31 | 37; 34; 31 |

The code from before [the changes between siblings](siblings-fall-silent.md#what-we-changed) took 46 and 38 s beside the busy loop, so those gain nothing here. Earlier, on a busier host, it failed twice and took 55 s once.

We also tried 64 channels side by side in place of 16. That took 51 and 43 s, in the minutes in which 16 took over 60 and 55. But the fleet kept about 40% fewer messages in those shorter runs, and a receipt waits for the longer commits.
A phone would also need four times the descriptors. It is not in use. The change is only the constants `joinsPerCommit` and `jobWidth`.

## What is left

A refill still takes 13 syncs for each channel, so a slow enough disk or core will still exceed a minute. Three of them are of one folder, which the channels of a commit could share.
A phone's join still writes its settings twice.
