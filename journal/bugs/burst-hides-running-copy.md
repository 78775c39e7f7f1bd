# A copy did not notice its original writing in a burst

- **Found by** a model acting as tester, at f83a97a. 366cc61 drops the send too.
- **How it showed.** A phone was set up from the backup of a laptop that kept writing. It then sent the laptop's text under the laptop's key. That was refused in 6 of 6 runs if the two linked, and returned success and posted nothing in 3 of 3 if they could not (real).
- **Cause.** Only a date showed that a message was written during this run. A burst's dates count on from its first message, so they seemed to precede the phone's start, and a message in a live stream has none.
- **Fix,** at both ends.
  - A folder that has met a copy, or has had to overrule a copy's claim to its place, dates every keyed message, and at most 10 s behind its clock.
  - A message with the folder's key that is being published shows that another device is in use, whatever its date. The folder then takes a [branch number](past-trial-spoils-retry.md), so a send like that message is refused, and not dropped.
- **The same mistake elsewhere.** Nothing that came during a recovery counted as another device's. So a send was lost if it was like one that the original made in the backup's first 40 s, or like the first of a plain copy that ran beside it. A message that is dated in this run and is being published now counts then too.
- **Rejected,** and not built.
  - Taking every published message for a new one, which needs no clock. An old phone that is switched on again publishes its outbox in the same way, and a retry would post twice.
  - Going by the message's height. In a quiet channel that outbox is at the top too.
  - Bounding the lag for all authors. Readers remember 256 bursts, which would then cover less.
- **Tests.** `TestCopySeesItsOriginalWriteInABurstOrAStream`, `TestCopyKnowsWhatItsOriginalWroteWhileItRecovered` and `TestPlainCopyThatRunsBesideItsOriginalLosesNoSend` fail without it. `TestQuickRestoreAfterAFastClockKeepsTheKeys` guards the other side. Case `devices/running_copy_is_noticed_during_burst`.
- **Cost.** Such a folder's keyed messages take 6 bytes more in a stream, and begin a burst every 10 s. A retry of a message that an old phone publishes after the new one's recovery is refused, where it got the ID.
  A send that is like the other device's is still refused if that one's clock is far behind, or if it runs an earlier release and never pauses.
