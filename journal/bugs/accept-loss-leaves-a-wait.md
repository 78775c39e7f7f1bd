# `accept-loss` succeeded and left a keeper waiting

- **Found by** a model, by going through [all that a fleet reports](../what-a-fleet-reports.md).
- **How it showed** (scripted). A sibling died while a keeper was copying from it in every shard. The keeper stayed filling after `accept-loss`. The command also succeeded beside a keeper that was still waiting, as one is for 5 s after its start.
- **Cause.** Only a ready shard fences, and only a comparing one took the request. The command looked for stuck seats alone.
- **Fix.** A filling shard drops a silent source. The command repeats itself for up to 8 s, and fails if a keeper still waits.
- **Tests.** `TestAcceptLossEndsACopyFromAKeeperThatHasDied` and `TestAnAcceptLossThatLeavesAWaitHasFailed` fail without the fix.
- **Cost.** None.
