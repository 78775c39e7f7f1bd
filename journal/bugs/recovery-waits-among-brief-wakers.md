# A restored phone could not send until it was awake together with each member

- **Found by** a model that checked pushes and tunnels, before bd7c819 (seed 329).
- **How it showed** (simulated). A restored phone refused sends for over 100 s. If the wakes never overlapped, it did so for good.
- **Cause.** Each known member had to answer on a link.
- **Fix.** [Members answer through the keepers](../recovery-through-keepers.md). Without keepers the bug is open.
- **Test.** `TestARecoveryEndsAmongPhonesThatAreNeverAwakeTogether`, seen to fail before, and `cases/restores/ends_among_brief_wakers.py`. `TestWithNoKeepersARecoveryNeedsTwoPhonesAwakeTogether` is expected to fail.
- **Cost.** While an appeal stands, each visit of that channel takes one or two more round trips. It takes new keepers and new phones.
