# A device that was set up from a backup lost a send that was like its original's

- **Found by** a model acting as tester, on real nodes. It was so at 366cc61 too.
- **How it showed.** Both devices stayed in use and numbered their sends. The phone's "ok" returned the laptop's ID and posted nothing, and another text under a used number was refused.
- **Cause.** Copies share their salt, and a whole stamp counted as proof, even on a message that the folder had watched the other write.
- **Fix.** A chain is a rival's from the first message that is dated in this run, and comes after the member has caught up, outside any recovery. From there on its stamps are not this folder's.
  That chain's earlier messages are [in doubt](../keys-in-doubt.md). So is whatever lacks the folder's [branch number](past-trial-spoils-retry.md) once it has met a copy.
- **The same mistake elsewhere.** The date alone made another device of a folder's own past if the old clock was ahead, and a retry then posted twice. That now takes a rival too. Folders of format 1 still go by the date.
- **Rejected.** A new salt when two copies meet. A backup from before that would no longer know its own later messages.
- **Tests.** `TestCopyThatRunsBesideItsOriginalHasKeysOfItsOwn` and `TestFastClockMakesNoOtherDeviceOfAFoldersOwnPast` fail without it. Cases `devices/branched_copy_has_own_keys`, `retries/key_outlasts_fast_clock`.
- **Cost.** Once two copies have run together, a retry on the other is a new message.
- **Left.** A copy still shares the keys of what the other wrote before it could know of that one: before it was restored, or while the two were never linked or running together. It has the same files and messages as a folder whose original is dead, which must know those keys.
  `TestCopyThatNeverRunsBesideItsOriginal` shows it.

**Since format 5** the app declares a second device, with `NewDevice`, and branch numbers are gone. Without that call [no rule can tell](../posting-once.md#what-no-rule-can-fix), and the send says `AlreadySent`.
