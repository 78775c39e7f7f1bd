# A sleeper's Pause gave up before its radio was up

- **Found by** a model acting as tester, at 027ec258 (`cases/subscriptions/sleepers_pause_ends_pushes.py`).
- **How it showed** (real). With the first 0.6 s of packets lost, `Pause`, `Leave` and `Discard` returned after 0.2-0.4 s, and pushes went on until the next wake.
- **Cause.** The wait ended as soon as the keepers seemed silent.
- **Fix.** A member that has subscribed waits the whole 2 s.
- **Test.** `TestASleepersCallOutlastsASlowRadio`, seen to fail.
- **Cost.** Offline, each of those calls and `Resume` takes a subscriber 2 s.
