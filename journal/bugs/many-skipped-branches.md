# A branch under 16 higher ones was never heard of

- **Found by** a model that scripted what [an earlier fix](../side-branches-before-a-start.md) had left. bd7c819 has it.
- **How it showed** (simulated). A channel fell silent with 20 heads. A member lacked the lowest, its only neighbour had joined from now, and it neither got nor reported that message.
- **Cause.** A start names 16 heads.
- **Fix.** A member that gives a newcomer its start while it has more heads merges them 2 s later into one empty bundle, unless a message has done that. Every version passes such a bundle on.
- **Tried.** Listing each further head twice among the start's recent IDs. Every released parser refuses a repeated ID, so the newcomer never got its start.
- **Test.** `TestTheLowestOfManySkippedBranchesIsHeardOf`, seen to fail before.
- **Cost.** One empty bundle.
- **What is left.** A keeper, a member that may not write, and one that goes within those 2 s merge nothing. The branch then waits for the next message of any member that holds it.
