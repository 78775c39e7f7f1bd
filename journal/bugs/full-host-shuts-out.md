# The only public member of a quiet channel shut out all after its 64th neighbour

- **Found by** a model acting as tester, at 394b6a2.
- **How it showed.** With no introducer, the host of 90 phones was restarted. 12 to 15 of them had no neighbour for the 120 s watched, in 4 of 4 runs (real).
- **Cause.** Links beyond 64 come with the slots that a member offers, and a quiet one that has just started offers none. A phone behind a symmetric NAT cannot follow a referral to another phone.
- **Fix.** With no introducer in reach, a quiet member that is not metered takes any quiet member behind NAT that asks for it by name, which a newcomer does after two referrals have failed.
- **A wrong guess.** We first made room only for members that say their NAT is symmetric. In the simulator 61 of 140 stayed out all the same: with one neighbour to report its address, a phone cannot know that.
- **Tests.** `TestARestartedHostTakesAllThatCanLinkToNobodyElse` (simulated); case `connectivity/restarted_host_lets_all_back_in`.
- **Cost.** Such a host may hold up to 4,096 links, and sends each message on all of them. In a busy channel the limit stands.
