# GiveUp destroyed saved messages that were whole

**Found by** a model acting as tester, on real nodes: `cases/gaps/giving_up_keeps_later_saved_messages.py` and `gaps/author_stays_in_channel_after_giving_up.py`.

**How it showed.** Every copy of one unsent message was damaged. When its author gave that up, the whole messages after it were discarded too. If neighbours had them parked,
they delivered what the author called lost, and a retry under the freed key posted twice.

**Cause.** It was by design. The followers cite the lost message, so with them in its log all that the author writes later waits at every reader. Discarding them kept the author
audible, at the price of the first promise. It also assumed that nobody else had them, which the author cannot know.

**Fix.** Nothing is discarded. The followers enter the log once the lost message is given up, and are sent until they are confirmed. The list of discarded IDs in the settings,
and the code that kept them out of the log, are gone.

**Test.** `TestAuthorIsHeardAfterEveryCopyOfAnUnsentMessageIsDamaged` demanded the discarding. It now demands that author and readers get the followers, and failed before the fix. Both cases pass.

**Cost.** Readers report the lost message as missing too. The followers, and all that the author writes after them, wait at each reader until its app gives that up.
To release them on the author's word would break the order for a reader that has not agreed, if a holder turned up.
