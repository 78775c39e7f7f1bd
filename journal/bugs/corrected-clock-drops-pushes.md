# Setting a keeper's clock dropped pushes

- **Found by** a model acting as tester, at bd7c819 (`cases/pushes/go_on_after_keepers_clock_is_set_back.py`).
- **How it showed** (real). After a clock was set back five minutes, 2 or 3 of 12 channels got no push. A step of two hours ahead did the same to a message that waited for its sweep (scripted).
- **Cause.** What a subscriber was owed, and a message's age, went by the wall clock alone.
- **Fix.** A subscriber is also owed all that follows its place in the log. The steady clock bounds the age of what is new.
- **Test.** `TestAKeepersCorrectedClockLosesNoPush` and `TestAClockThatJumpsAheadLosesNoPush`, seen to fail.
- **A second form** showed in a recorded run (seed 7205). Two keepers' clocks moved two hours ahead around a power cut, and a message went unpushed until a later restart. By the code, they found it too old, and told the third that all was pushed. A keeper now says that it only found it old. Ages also come from the store, which allows for settings of the clock. `TestAKeeperThatStartsWithItsClockAheadLosesNoPush` and `TestClocksThatWereSetBeforeARestartLoseNoPush`, seen to fail.
- **Cost.** None. If all three reboot with their clocks over an hour ahead, that looks like a long outage, and what waited is not pushed.
