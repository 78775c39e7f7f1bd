# A message that came during a push's handler was neither read nor pushed

- **Found by** a model acting as tester, at bd7c819 (`cases/pushes/message_during_sync_is_read_or_pushed.py`).
- **How it showed** (real, 3 of 3). It came between `After` and `Sleep`. And a phone that died between its look and its fetch got no reminder (scripted).
- **Cause.** A visitor's watch counted as reading, and the start of a look as fetching.
- **Fix.** A subscriber reports both. Only the readers of the public API count: a first try hooked the engine's `Read`, which the node also calls to count authors.
- **Test.** `TestAClientIsPushedWhatItsAppHasNotRead` and `TestAVisitThatFetchesNothingEndsNoReminder`, seen to fail.
- **Cost.** Three small calls in a wake with news, and one for each read on a visit, at most ten a second. A report that is lost costs one more push.
