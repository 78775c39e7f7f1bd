# A reader on a thin downlink fell further behind than at c127f9f (back to that level, still open)

- **Found by** the case `thin_reader_falls_behind`.
- **How it showed.** With a downlink of three times the stream, its worst wait was over 10 s in 4 of 5 runs, against 1 of 4 at c127f9f (real).
- **Cause of the difference.** Three unreleased changes for speed each cost such a reader a little: beats 8 ms apart, three more cites in every bundle, and asking sooner after each answer.
- **Fix.** Beats are 15 ms apart again. The cites are left out under a round trip of 20 ms, and nobody asks sooner on a jammed link.

| Worst lag over 48 seeds, with a downlink of 0.2 Mbit/s (simulated) | Median | Mean |
| --- | --- | --- |
| c127f9f | 2.8 s | 4.2 s |
| Before | 4.0 s | 6.3 s |
| With the beats alone | 4.3 s | 5.3 s |
| With all three | 3.4 s | 4.7 s |

- **What failed.** No single change explained it. Runs on a crowded machine all pass, with a median wait of 0.4 s, so they show nothing.
- **Test.** Only the case. Side by side, its worst wait was 10 s or more in 3 of 14 runs, and in 4 of 14 at c127f9f (real). So the fault itself, which c127f9f has too, is open.
- **Cost.** On a fast network a standby covers for a dead carrier about 40 ms later.
