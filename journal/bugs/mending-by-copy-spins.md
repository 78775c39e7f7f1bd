# A node spun while a damaged record waited for a copy

- **Found by** a drawn seed, at bd7c819.
- **How it showed.** In seed 46751625 with `--owned --keepers`, a node's deadline never moved on (simulated).
- **Cause.** A redacted form does not fit its record, so a commit copies the segment. The mender woke the reader before that. The reader met the damage, and had it reviewed at once.
- **Fix.** The reader is woken only once the damage is gone.
- **Tests.** `TestARecordThatWaitsForACopyWakesNoReader` fails without the fix. The seed passes on bd7c819 with it.
- **Cost.** None.
