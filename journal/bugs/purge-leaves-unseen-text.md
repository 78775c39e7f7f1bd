# A purge left the text that a partition had hidden

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The text later reached the files of the moderator and of a newcomer (real).
- **Cause.** A Redact names posts, and the moderator had not seen this one.
- **Fix.** The ban carries a mark. A moderator redacts each post that its own or the owner's marked ban voids, 250 ms after it arrives, and `Sync` waits for that. A second tester stopped the node in that time (`redaction/purge_outlasts_restart`). So the records now say how far the log is dealt with, and a start looks through the rest.
- **Tests.** `TestAPurgeErasesWhatArrivesAfterIt`, `TestAPurgeErasesWhatArrivedJustBeforeARestart`; case `redaction/purge_erases_unseen_text`.
- **Cost.** A moderator's node signs such Redacts unasked. After a purge it writes its records once in 512 messages, and reads up to that many at a start.
