# What a rolled-back node wrote under the old release was skipped in silence

- **Found by** a model acting as tester, on real nodes (`upgrade/format3_messages_outlast_rollback.py` and `upgrade/format3_confirmed_messages_outlast_rollback.py` in `cases`).
- **How it showed.** A folder was copied and upgraded, and the channel was busy. The copy was then run with the old binary, sent 10 messages, and was upgraded again. A member with a byte limit got none of the 10, and reported nothing.
- **Cause.** The old release dates no message. The 10 repeated heights that their chain had reached since the upgrade, so that member took them for history that it had trimmed.
- **First fix.** The author packs undated messages again in the series that says "may repeat". Readers then report them. That did not deliver them, and missed those that a member on the old release had already confirmed.
- **Fix.** After an upgrade a folder writes under the next mark, so the old release's chain stays where the copy has it. What the copy adds to that chain is then plainly new. Both cases deliver 10 of 10 (real).
- **Not built.** A random mark: the copy would not know the later messages for its own, and would start no recovery. Replacing the folder's mark: links and receipts go by it, so every member would look new to those that remember it.
- **Test.** `TestUndatedMessageOfARolledBackAuthorIsNeverSkippedInSilence`, which fails without either fix. Its first draft passed without both, because one burst of dated messages is listed exactly and raises no row.
- **Cost.** One more row in a cut for each upgraded author, and a field in the settings.
- **What is left.** A copy that is older than the upgrade, or is rolled back to twice, repeats heights within the old chain. No reader can tell those messages from ones that it has had, so they are reported and not delivered.
