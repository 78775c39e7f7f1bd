# Once the eldest member had gone, members at different introducers stayed apart

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** A newcomer was alone after 120 s in up to 5 of 8 channels, though three members were registered at the second introducer (real).
- **Cause.** Only a member with no senior asked the other introducers, and a dead senior stays listed for 65 minutes.
- **Fix.** A member that three rosters have given no anchor asks them too. It goes on once a round while their seniors sleep, since seniors never dial juniors.
- **Tests.** `TestMembersAtDifferentIntroducersMeetAfterTheEldestHasGone`; case `connectivity/groups_merge_after_eldest_has_gone`.
- **Cost.** Such a member sends one registration a round to each introducer that names a senior, where it sent one in all.
