# How does a member hear of a branch that all its neighbours have skipped?

In drawn seed 272302 a member that keeps everything never got five messages, and was told of nothing. They were a low branch, written offline, that nothing cited.
All its neighbours had joined from now, and counted that branch as history. They named only the highest ID before their start, and only while their logs were empty.

A start now lists up to 16 heads of what it skips. The member stores them, hands them on to later newcomers, and names them to an asker whose floor is not above them. The search does the rest.

| Other way | Why not |
| --- | --- |
| Name all the IDs before the start | Up to 1,024, or 37 pages in each round. Argued. |
| Seek further links while all neighbours have a higher floor | It finds a holder only by chance. We did not build it here. |
| Stop naming a head once something cites it | A member from now does not look at cites under its start. An asker that has the ID ignores it, so it only costs about 22 bytes. Argued. |

The story passes on 24 of 24 seeds (simulated), as `TestMembersFromNowNameASideBranchThatTheyHaveSkipped`.

**What is left.** More than 16 heads [are merged](bugs/many-skipped-branches.md). Heads are named only in answers to a round, and not by members that joined under an earlier format. If such a branch has no holder any more, a member that is owed it reports it missing.
