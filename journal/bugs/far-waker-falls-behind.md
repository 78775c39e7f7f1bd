# On a far and lossy line, each brief wake brought only a few messages

- **Found by** a model acting as tester, at 00d65edb (`cases/short_wakes/distant_phone_catches_up.py`).
- **How it showed** (real). At 300 ms and 15% loss, 15 to 22 wakes did not bring 2,001 messages, which took bd7c819 5 to 9.
- **Cause.** One slow page marked the line as thin, and single small pages never grew to the size that clears the mark. Each wake also guessed anew how many heights fill a page, so five of six pages were parked in vain.
- **Fix.** From a round trip of 200 ms, 32 KB of small pages clear the mark. Clearing it on a quick page failed four of five runs, and misjudged a line of 500 kbit/s. The bytes for a height are stored, which alone cut 25-32 wakes to 8-10 (simulated, eight seeds).
- **Test.** Seen to fail before: `TestLaterWakesKnowHowDenseTheBacklogIs`.
- **Cost,** by the code. A line that is both far and thin loses every second wake.
