# Two devices that joined in format 1 shared their idempotency keys

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** The laptop's send returned 200 with the phone's ID, and sent nothing (real).
- **Cause.** A stamp rested on the key and the first mark, and all folders of format 1 have the mark zero. Any two folders also share a mark once in 65,535 times.
- **Fix.** A stamp's signature takes a salt of 64 bits too. A new folder draws it. One of format 1 takes the hash of its log's first position, which its copies share. It still knows unsalted stamps under the mark that it had then.
- **A bug of that fix,** found by another model acting as tester: retention moves the first position, so a backup took another salt and posted a retry twice. Nothing in a trimming log stays put.
  So such a folder, if it trimmed or learned that it was restored, also accepted a message with the key's nonce and the same payload.
- **A bug of that one,** found by a third: two such devices again took one key with one payload for one message.
- **The cause of all three.** There were two answers, used and unused, where the folder sometimes cannot know. An older copy that has another salt, and another device, have the same files and get the same message.
- **The last fix.** A third answer, [doubt](../keys-in-doubt.md), which refuses the send and names the message. Unsalted stamps under the mark zero are in doubt too, since every device made the same.
  The doubt ends once the folder has seen that mark write while it was running itself: a folder is put back only between two runs. That goes by the message's date, so a clock can turn a refusal into a send, and never into a lost one.
- **Tried first.** Knowing the other device by a link to it. In the first run after the upgrade both have one member ID, and in a large channel they seldom meet.
- **Tests.** `TestDevicesOfFormat1WithALimitLoseNoSendThatIsAlike` and `TestFoldersOfFormat1ShareKeysOnlyWithTheirCopies` fail without it. Cases `upgrade/format1_devices_have_own_keys`, `upgrade/format1_trimming_devices_have_own_keys`.
- **Cost.** A copy of such a folder from before the upgrade gets `ErrKeyReused` for a retry, in place of the ID, if the log's start had moved by the upgrade. So does a device for a send that is like another's, until it has seen that one write.
- **Left.** A plain copy of format 1 whose log was empty has another salt, and does not know it unless it has a limit or learns that it is a copy.

**Since format 5** the salt goes into the tag. A copy that may have taken another [refuses a possible retry](../posting-once.md#doubts-that-remain), which is a stated limit.
