# A copy that once ran beside its original spoiled retries after later restores

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** A backup ran on a second machine for 8 s, wrote nothing and left. The original later left, joined again, was backed up, sent, and was restored once. The retry was refused. A move to a new phone while the old one still ran did the same. At 366cc61 it returned the first ID.
- **Cause.** It came with a93cce3. A folder that had met a copy trusted only stamps under the mark that it had then. But a mark changes at each rejoin, loss and restore, and a backup cannot know the later ones.
- **Fix.** Each of two copies that meet takes one of 62 branch numbers, which goes into the salt of its stamps. Any copy can read it by signing again with each. The number stays through new marks, and backups have it.
  A folder that has met a copy trusts its own number and marks, and what is lower than the meeting. One that has not trusts all numbers but those that it has seen in neighbours' greetings.
- **The same mistake elsewhere.** The meeting was placed at the top of the log, which moved with each new mark. An original that had been off while its copy wrote took those messages for its own, and lost a send that was alike. It is now placed above the last message that the folder can have forgotten.
- **Two bugs of that fix,** found by models acting as reviewer and tester.
  - The number in the original's greeting was taken for another device's. So a backup that had been tried out refused a true retry on a new phone while the old one ran. `TestMoveToANewPhoneAfterATrialOfItsBackupKeepsTheKeys` fails without the cure.
  - Copies that had [only seen each other write](seen-copy-takes-no-branch.md) took no number.
- **Rejected,** and not built.
  - Remembering the marks that the folder draws. That passes the case, and fails if the rejoin comes after the backup.
  - Forgetting a copy once it has left. It may join again, and a send like its own would be lost.
  - A new secret salt for each copy. A backup from before the meeting could not read it.
  - Letting only the copy take a number. The original would then rely on a step that the copy may not live to take.
- **Tests.** `TestCopiesThatHaveMetKeepTheirKeysApartUnderNewMarks`, `TestOriginalThatMeetsItsCopyLateLosesNoSend` and `TestOriginalThatIsRestoredFromBeforeItsCopyLosesNoSend` fail without it. Case `retries/key_outlasts_earlier_trial_of_a_copy`.
- **Cost.** Up to 64 signatures for a send whose nonce is that of a message which the folder does not remember. An earlier release cannot read a numbered stamp.
- **Left.** A retry is refused if, since the backup, a folder that had met a copy before has met another and has also drawn a new mark: `TestRetryAfterASecondTrialAndARejoin`. Two copies that take their numbers without a link can have the same, until they link.

**Fixed by [posting once](../posting-once.md).** A trial copy changes no tag, so no retry is in doubt.
