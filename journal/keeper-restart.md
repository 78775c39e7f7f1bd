# How soon does a keeper serve after a kill?

**The problem.** A start synced the volume, synced every file in the journal, and read each channel's newest segment before it answered anybody. That took 3 to 4.5 s with 6,000 nearly empty channels, and grows with what they hold. The target is 1 s.

**The choice.** Open channels on demand, as [docs/fronts.md](../docs/fronts.md#a-restart) describes. A keeper that fills already counts channel by channel, so an unopened channel is just one that it lacks so far.

Real, by `skein-bench keeper`, on a disk, with 6,000 channels of one message each. *Serving* is when the keeper has vouched for 15 channels drawn evenly. *Ready* is when all three keepers report all seats ready.

| Seconds after a kill | aa13b6f9, 4 cores | Now, 4 cores | Now, 1 core |
| --- | --- | --- | --- |
| Serving | 3.84; 4.51; 3.91 | **0.36; 0.37; 0.33** | 1.14; 0.94; 1.22 |
| Ready | 3.88; 4.53; 3.94 | 3.47; 3.84; 3.22 | 4.56; 4.83; 4.70 |

So it serves within the target, and **is not fully ready any sooner than the last build.** Those journals were small. After 14,000 messages a second, in memory on a busy machine, it served after 0.66 to 0.69 s.

| Option | Verdict |
| --- | --- |
| Only make the opening faster | Not built. A profile suggested 1.3 s at best, and it would still grow with the logs. |
| A file of all heads, so that the keeper is ready with no channel open | Not built. Every commit would have to keep it true, and the keeper would tell its siblings of logs that it has not checked. |
| Empty the journal in the first commit | Not built. Any write to a journaled note waits for that, and the engine makes some while it opens channels. |
| **Copy what the journal still owes to a new one** | Chosen. The code was there for files that fail to sync. Writing the bytes again also removes the doubt about a sync that failed before the kill. |
| Eight jobs in the background | Calls waited behind them for the lock and the cores: serving took 1.5 and 1.9 s. With two it takes 0.7. |

Reading the journal took 0.3 to 0.75 s, nearly all of it in touching 64 MB of new memory. Keeping one of its two equal halves, and skipping zeros, made that 0.2 to 0.3 s.

**What is left.** Each channel still reads five small files under the engine's lock, which is about a third of the time to open it there. A damaged channel is found late, and then makes the keeper compare again.
