# A second device that joined by invite had a true retry refused

- **Found by** a model acting as tester, on real nodes. It came with [the fix for copies that run together](branched-copy-shares-keys.md), and is in no release.
- **How it showed.** A phone and a laptop had one key, and each joined by invite. The phone was backed up, took a new mark by a restore or a rejoin, sent, and was restored. Its retry gave `ErrKeyReused` in place of the first ID.
- **Cause.** Any neighbour with the folder's key was taken for a possible copy, and from then on a whole stamp under another mark was in doubt. A device that joined by invite has another salt, and cannot make those stamps. Nothing that it sent showed that.
- **Fix.** A greeting carries the folder's lineage, 24 bits of a hash of what its stamps rest on. A neighbour whose lineage differs is no copy. One that gives none, or the same, is still taken for one, so an error here is a refusal and never a lost send. The bytes were zeros that readers ignore, so no packet grows and the version stays.
- **Rejected,** by reading the code. Going by origins: a copy takes an origin of its own, so its original could not tell it from a device that joined by invite, and would drop a send that is like the copy's. Doubting only the marks of neighbours that were seen: a copy that rejoins has a new one.
- **Tests.** `TestSecondDeviceThatJoinedByInviteSpoilsNoRetry` fails without it. `TestOriginalThatHasMetItsCopyLosesNoSendThatIsAlike` guards the other side. Case `devices/key_outlasts_second_device`.
- **Afterwards.** The retry was still refused if either device had joined in format 1, or the other gave no lineage. [Branch numbers](past-trial-spoils-retry.md) ended that.
- **Cost,** by the code and not measured. Three bytes of a greeting that were spare.
