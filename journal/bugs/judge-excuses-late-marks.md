# The judge ended runs too early, and passed any entry that was marked late

- **Found by** a model acting as tester, from drawn seeds at c127f9f.
- **How it showed.** Three seeds failed with messages "never got" that were parked at that member, and would have come. And once a member had given anything up, or had joined from now, a marked entry could stand anywhere.
- **Fix.** A channel is not at rest while a member has a parked message and no missing report. A mark excuses nothing any more: a message may follow its descendants only if a start or a reported gap stands for it. A member from now may mark only history, until some app in the channel has had a gap.
- **What it found.** [Needless marks](new-messages-marked-late.md) in 2 of 400 fresh seeds, which pass with that fix.
- **Tests.** "A mark on a message that no gap stands for" in `TestLateMessages`, and `TestMemberFromNowMayNotMarkWhatCameAfterItsStart`. The naive twin has the new rule on order.
- **What still passes.** After a gap, a mark on an entry that is in order. The judge knows no heights, and the member cannot know what a lost message followed.
- **Cost,** by the code and not measured. Some runs take longer to come to rest. The product is unchanged.

Drawn seed 105526 with keepers, at 1838a235, showed that the rule had become too strict. A member from now took a lone old message without its cites, and so had to mark all lower ones.
A newcomer took its start from that member, with the doubt, and marked a new message of height 1 as its source did. It has to: the start covers the old message, but perhaps not its ancestors.
The first cure allowed a member from now any mark that some member had made under a higher marked entry. A model acting as tester found that looser than needed.
Now the simulator hands a newcomer the highest late height of the members that it met before its start, and the judge has its old rule again (`TestMemberFromNowInheritsDoubtOnlyWithItsStart`). Put back on 1838a235, that passes the seed.
