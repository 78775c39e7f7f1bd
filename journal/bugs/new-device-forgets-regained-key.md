# A new device posted a retry twice, if its folder had regained the key

- **Found by** a model acting as tester.
- **How it showed.** A folder forgot a key, and got its message back from others. A copy of it became a new device, where a retry made a second post (real).
- **Cause.** A regained message is filed as a stray, and strays did not count under an earlier device's tag. Counting them all would be wrong: what the original writes after the copy is a stray too, and would swallow the new device's message of the same key and text.
- **Fix.** A new device stores where each log ended at its first start. A stray counts if it is no later and no higher than that. A channel that the folder had left [needed more](left-channel-forgets-regained-key.md).
- **Tests.** `TestANewDeviceKnowsTheKeysThatItsFolderHadRegained`; case `devices/new_device_knows_recovered_key`.
- **Cost.** Two fields in the settings, and three more lookups for each earlier device in a keyed send.
