# A copy that had only been seen writing lost a send once it drew a new mark

- **Found by** a model acting as tester, on real nodes. ccc9f58 has it too.
- **How it showed.** A phone was set up from a laptop's backup, and the two never linked. Each saw the other write. While the laptop was off, the phone left, joined again and sent. The laptop's send with the same key and text returned the phone's ID, and posted nothing.
- **Cause.** A message that was dated in this run made its mark a rival's, and no more. Only weaker evidence led to a [branch number](past-trial-spoils-retry.md), so the phone's next mark was trusted again.
- **Fix.** A new rival leads to a number too.
- **Tests.** `TestCopiesThatHaveOnlySeenEachOtherWriteLoseNoSendUnderANewMark` fails without it. `TestSecondDeviceThatWritesSpoilsNoRetry` guards the other side. Case `devices/copy_that_was_seen_has_own_keys`.
- **Cost.** That send is refused. A device that joined by invite looks the same, so two such devices take numbers too, and date their keyed messages.
- **Left.** A folder that has a number keeps it when it sees a further mark write. So a later copy of it, which has neither linked to it nor seen it write, still shares its keys under a new mark. A new number for every rival would refuse true retries after each rejoin of a device that joined by invite.
