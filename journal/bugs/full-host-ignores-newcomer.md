# A public member with a dozen phones ignored newcomers

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** With 14 neighbours behind symmetric NAT and the introducer down, a newcomer got no answer in 120 s (real, in some runs).
- **Cause.** From 12 links on a newcomer is referred to a neighbour, and none could take a referral.
- **Fix.** Then it is admitted like any other member.
- **What failed.** Admitting whenever there is nobody to refer to let a storm of joins fill a member that had no links yet (`TestMoreJoinThroughOneMemberThanItCanHold`). So the member must have its 12.
- **Tests.** `TestAMemberWithNobodyToReferToAdmitsANewcomer`; case `connectivity/newcomer_gets_in_at_busy_host`.
- **Cost.** None.
