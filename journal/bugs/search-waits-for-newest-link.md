# A brief waker with many neighbours never ended a search

- **Found by** seed 9109 of `skein-lab fuzz --brief`, at 00d65edb.
- **How it showed** (simulated). After 40 minutes at up to 28% loss, a phone had yet to report messages that nobody held.
- **Cause.** A search ends when every neighbour has answered, and in each short wake some link was too new for that.
- **Fix.** After three wakes that have cut the search off, the answer of a keeper that stands in it will do. A claim from any neighbour still keeps it open.
- **Test.** Seen to fail before: that seed, in `TestSeedsThatHaveStrandedBriefSleepers`.
- **Cost,** by the code. A holder that has linked only in the last moment may come after the report, which is then withdrawn.
