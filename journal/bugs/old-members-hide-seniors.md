# During an upgrade, two groups of upgraded members stayed apart

- **Found by** a model acting as tester, on real nodes, at ccc9f58.
- **How it showed.** Six public members ran c127f9f. Four upgraded ones were offline while four others joined, and then came back. A message did not get from one group to the other in 150 s, in 6 of 7 runs, and all showed that they were synced.
- **Cause.** The second group's eldest needed an anchor. A roster names awake public members first, whatever their version, and a settled member dialled only the first that it had not tried for 32 s. Rosters come every 27 s, so two such members hid all the rest.
- **Fix.** Once two rosters have given no anchor, it dials all four seniors of each, and they take turns at the relayed dial. The last of the four is drawn at random, so every senior is reached in time.
- **Rejected,** and not built. Passing over the members that are known to have another version. Only eight are remembered, and a member that a firewall hides does the same harm.
- **Tests.** `TestGroupsMeetBehindSeniorsThatAnswerOnlyTheIntroducer` fails on 40 of 40 seeds without it, and on none with it. The case `upgrade/format3_islands_meet` passes in 4 to 16 s, in 6 of 6 runs.
- **Cost.** A member with no anchor makes up to four dials for each roster, where it made one.
- **Left.** Where nearly all seniors are old, finding one that is not still takes many rosters.
