# A keeper that was cut off took the word of a restored sibling

- **Found by** reading, as what was left of [two earlier fixes](keeper-took-an-empty-siblings-word-on-bans.md).
- **How it showed** (simulated). A was cut off while B and C kept something. C was put back from an old copy, and A heard it again but not B. A called itself informed at once, while C was still copying from B. It would serve a banned key, and hold a phone's watch open.
- **Cause.** C's folder looks whole, so its word counted alone.
- **Fix.** A report names the shards in which its sender has yet to catch up with two siblings that both answer. Its word does not count alone there.
- **Test.** `TestASiblingThatIsCopyingFromTheThirdInformsNobodyAlone` failed without the fix.
- **Cost.** Up to 16 bytes in a report, which earlier keepers ignore. After a restart beside a dead third, the running keeper is informed 0.7 s later.
- **What cannot be fixed** is the case in which C cannot reach B either. Take a second history, in which B and C died together and kept nothing, and C restarted. A has heard the same silence in both, and C has the same disk.
  So they must act alike, and in the second [they must serve](ready-keeper-withholds.md). The first needs both holders of the ban to fail, which the fleet does not promise to survive.
