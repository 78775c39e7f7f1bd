# A wiped keeper of a trimmed channel took over half a minute to refill

- **Found by** a tester, which was a model: 100 KB took 37 s on real processes.
- **Cause.** The keeper parked its siblings' whole log behind the last ID that they had trimmed, and waited out a whole search of 27 s for that ID. A phone ends such a search once two keepers say that they have trimmed the ID. A keeper did not.
- **Fix.** A keeper does so too, on the word of both siblings. The search still crosses the channel, and a holder's claim still stops it.
- **Result** (simulated). The keeper is ready after 7 s in place of 34 s. With one sibling down it still waits for the whole search. We did not run it on real processes.
- **Test.** `TestAWipedKeeperDoesNotWaitLongForWhatBothSiblingsHaveTrimmed` allows 10 s.
- **Cost.** None that we know of.
