# A new device posted a retry twice, in a channel that its folder had left

- **Found by** a model reading [the fix before it](new-device-forgets-regained-key.md), and then shown in the simulator. bd7c819 has it too.
- **How it showed.** A restored folder got a keyed message back, left the channel, and was copied into a new device. That joined again, and its retry made a second post.
- **Cause.** A regained key counts only up to where the log ended at the fork. The log of a channel that was left is empty.
- **Fix.** The fork's height takes in the heads of the former log. A key that was kept at the departure counts wherever its message lies in the new log.
- **Test.** `TestANewDeviceKnowsARegainedKeyOfAChannelThatWasLeft`, seen to fail before.
- **Cost.** None in format. If the new device leaves again, only the height tells the original's later keys from its earlier ones, as for a trimmed message.
