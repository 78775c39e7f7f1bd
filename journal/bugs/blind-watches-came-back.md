# Keepers that heard no sibling had every phone come back each second

- **Found by** a model, when it read the fix for [siblings that fall silent](../siblings-fall-silent.md#blind-watches-came-back-each-second).
- **How it showed** (simulated). While no keeper heard a sibling, 100 phones made 1,500 watches in 20 s, each with a look at three keepers. That can be when the fleet is overloaded already.
- **Cause.** Such a keeper must end a watch, or the phone would wrongly say `Synced`. The phone then looked and watched again at once.
- **Fix.** From the second such end in a row the phone waits for 2 s, then 4 and 8, and up to half more. Meanwhile it follows the feed, does not link, and is not `Synced`. Pacing at the keeper had been tried, and gave a wrong answer.
- **Tests.** `TestKeepersThatAreCutOffDoNotHaveACrowdComeBackEachSecond` fails without the fix. It replaces an expected failure whose bare watches came back at once, and has the same bound for each phone.
  `TestAPhoneThatWaitsToLookAgainFollowsButIsNotAssured` checks the status. The first form of the fix let a phone go on helping in an owned channel during the pause, when it hears of no ban.
  `TestAPhoneThatWaitsToLookAgainTakesItsRecordsForStale` shows that.
- **Cost.** While two keepers are cut off, a summons, or a message that the followed keeper lacks, can take 12 s longer. So can `Synced` afterwards. Phones of earlier releases still come back each second.
