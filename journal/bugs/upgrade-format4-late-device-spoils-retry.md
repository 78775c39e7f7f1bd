# A second device that was upgraded later spoiled retries after restores

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** Two devices with one key joined by invite. One ran 366cc61 for a few seconds longer than the other. The other was then backed up, was restored or joined again, sent, and was restored. Its retry was refused.
- **Cause.** It came with a93cce3. An earlier release sends no lineage, so that device was taken for a copy, and only the mark of that time was trusted from then on.
- **Fix.** It is still taken for a copy, which it may be. That no longer does harm, since a [branch number](past-trial-spoils-retry.md) outlasts the mark. A folder in which ccc9f58 has noted a copy takes a number at its next start.
- **Tests.** The case `upgrade/first_format4_key_outlasts_late_device`, and those of that fix.
- **Cost,** by the code and not measured. That of the branch number.
