# A skip reported a gap for a message that was in the log

- **Found by** a pinned drawn seed, once previews and the latest feed met (simulated, before any release).
- **How it showed.** The app got three messages in order and unmarked, and was told that it had skipped them.
- **Cause.** A skip chose its gaps, then logged the member's own saved messages, and then stored the gaps. Logging those messages released parked ones, three of which were among the gaps.
- **Fix.** `Store.Waive`, which every way of giving up calls, leaves out the IDs that the log holds intact. From that call until the waiver takes effect, [the log takes none of the others](given-up-and-delivered-unmarked.md). So a message is either in order and no gap, or a gap and marked late.
- **Wrong guess.** The first fix assumed that the messages had arrived during the commit, and took them out when the skip took effect. That covered only skips, and a crash before the next commit still left the false gaps on disk. A print in `Waive` showed that the log had all three before the commit began.
- **Tests.** `TestNoSkipMarkerMakesAGapOfWhatTheLogHolds` tries each reason, also with a restart after the commit. It failed for all five with the first fix. `TestASkippersOwnMessageEntersItsLogBeforeItsAnswers` is the seed.
- **A related bug,** of a skip beside a failed commit, has [its own entry](skip-loses-messages.md).
