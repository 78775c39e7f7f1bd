# A keeper that linked for an older sibling's records served a banned member

- **Found by** a model, by reading the fix in [long-record-stops-an-upgrade.md](long-record-stops-an-upgrade.md).
- **How it showed** (simulated). A keeper that had missed a ban, and was cut off from its siblings, gave the banned member a later message.
- **Cause.** To fetch a long record it lifted its bar on all links. Only a whole answer from an older sibling set the bar again, and none comes once that sibling is upgraded.
- **Fix.** While it may lack a ban, it admits only other keepers on its links. The exception ends when it is informed.
- **Test.** `TestAKeeperThatLinksForRecordsGivesABannedMemberNothing` fails without the fix.
- **Cost.** None.
