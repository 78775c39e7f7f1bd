# A copy that met its original during its recovery lost a later send

- **Found by** a model acting as tester, on real nodes. ccc9f58 has it too.
- **How it showed.** A phone from a laptop's backup was linked to it for 8 s, and went off within its recovery. The laptop sent. The phone came back and recovered, and its send with the same key and text returned the laptop's ID.
- **Cause.** The phone placed its [branch](past-trial-spoils-retry.md) at the end of the recovery, above all that had come back by then. The laptop had taken its number after its greeting, so that showed nothing either.
- **Fix.** The phone branches as soon as it has compared with that neighbour. It still waits for the end beside a copy whose number it knows, or a device that gives no lineage and is not its original.
  If the link to an original that has a number ends sooner, all its messages with that number are in doubt. To trust that number had turned a refusal into this loss.
- **Test.** `TestCopyThatMeetsAnotherEarlyInItsRecoveryLosesNoSend` and `TestCopyThatMeetsItsNumberedOriginalBrieflyLosesNoSend` fail without it. Case `devices/copy_met_in_recovery_has_own_keys`.
- **Cost.** A retry is refused if its message is above that branch, because only a member that was away held it.
- **Left.** A link that ends before the comparison does leaves the loss, if the other has no number yet: `TestCopyThatMeetsItsOriginalOnlyBeforeItHasCompared`.
