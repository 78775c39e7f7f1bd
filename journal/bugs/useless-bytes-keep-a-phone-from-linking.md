# Bytes that it had no use for kept a phone from linking

- **Found by** a model acting as tester, as seed 133800536 of `--helpers --mentions --mirrors`.
- **How it showed** (simulated). A phone in a channel of 13 was awake for 90 s, received 1.7 MB, and logged nothing.
- **Cause.** It waited for one message, and its keepers were too busy to send that. Its helpers' slices brought other bundles again and again. The rate of those bytes passed for a catch-up, which puts links off.
- **Fix.** In a small channel that holds only while some channel of the node has had more on disk in the last 20 s. We did not find out why no helper sent the message.
- **Test.** The seed, in `TestSeedsInWhichAPhoneWaitedAtTheWrongSource`, which failed before.
