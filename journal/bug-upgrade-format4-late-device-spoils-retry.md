# A second device that is upgraded later spoils retries after restores (open)

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** Two devices with one key joined by invite. One runs 366cc61 for a few seconds longer than the other. The other is then backed up, is restored or joins again, sends, and is restored. Its retry is refused.
- **Cause,** from the code. It came with a93cce3. An earlier release sends no lineage, so `noteBranch` takes that device for a copy. Nothing clears `Branch` once it shows another lineage, and it goes stale as [after a trial](bug-past-trial-spoils-retry.md).
- **State.** No fix has been tried.
- **Test.** The case `upgrade_format4_late_device_spoils_retry`, which is expected to fail. Its control passes.
