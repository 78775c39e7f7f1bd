# A restored author's old outbox was reported as a gap

- **Found by** seed 91000973 with `--overrun`, at 62545ba5.
- **How it showed** (simulated). Five members each reported 13 messages as given up, which they had delivered two minutes before.
- **Cause.** An older copy publishes its early messages again. If one of them may repeat a date, the bundle says so, and readers report whatever they have trimmed of it.
  The 13 were in the copy's outbox and could repeat nothing, but shared a bundle with 46 that might.
- **Fix.** A bundle holds only messages that may repeat, or none.
- **Test.** `TestSeedInWhichAnOldOutboxWasReportedAsAGap`, whose seed was seen to fail before, and a line in `TestEarlyMessagesThatTheOriginalDeliveredAreNotPublishedAgain`.
- **Not changed.** The other 46 were in doubt only because a borrowed cut held the date of the copy's own last message. A forgotten message could have the same date, so that false alarm stays.
