# A phone on a thin line left an idle keeper for slow helpers

- **Found by** a model acting as tester (`cases/load/thin_reader_stays_with_its_keeper.py`, and the scenarios `thin-readers-turn-to-helpers` and `slices-do-not-fit`).
- **How it showed.** A catch-up took 44 to 55 s beside awake members, and 36 s without them (real). In the simulator, phones fell minutes behind a stream that their lines could carry.
- **Causes.** A read counted as slow unless the line had a queue at that instant, and the window empties that queue every 6 s. Nothing ended the slices for being slow. A reader also followed a helper that could not keep up.
- **Fix.** A line counts as full for 1 s. Slices are judged every 3 s, and a keeper is asked again beside them. [The design's entry](../slices-on-trial.md) has the options. The case now takes 36 s (real, two runs).
- **Tests.** Those in `internal/proto/feed/rpc/trial_test.go` each fail without their part of the fix.
- **Cost.** A phone whose slices bring under 512 KB a second asks a busy keeper once more every 3 s. A phone whose keeper becomes slow just after its line was full turns to helpers a second or two later. With keepers of 40 KB a second and good helpers, a catch-up takes 26 to 28 s, and took 24.5 s (simulated).
