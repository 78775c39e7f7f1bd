# A dead holder's claim went round for minutes, and nothing was reported

- **Found by** models acting as testers, as reports that came 83 to 228 s after the last holder's going (real). Another then scripted it. That those runs had this cause is likely, and not shown.
- **How it showed** (simulated). Of 52 members, 35 kept freezing for some seconds. In 4 of 4 runs nobody reported the message in four minutes. With sleeps, kills or cuts in place of freezes, it took 31 to 57 s.
- **Causes.** A renewal is to void all claims, and three things let one through.

  | Cause | Fix | Runs of 30 members that took over 100 s |
  | --- | --- | --- |
  | A neighbour of the holder kept its claim until the link was found dead, which freezes put off | It keeps it only while the holder answers | 5 of 16, with the first tries below |
  | A claim took on the expiry of each member that passed it on, so it moved into the next renewal in small steps | It is passed on with the expiry under which it was made | 2 of 16 |
  | Frames that had waited during a freeze counted from the thaw | Their claims are older by the freeze | 0 of 32; the longest took 70 s |

- **Tried in vain.** We first blamed only the last, and dropped those frames: 4 of 4 runs still failed. They did also when small extensions of a search were ignored.
- **Test.** `TestMissingIsReportedInTimeAmongMembersThatKeepFreezing`, seen to fail before.
- **Cost.** No new frame. Members of an earlier release can still keep a claim alive between them.
