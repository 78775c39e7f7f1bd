# A former keeper deleted the last copy of a hole

- **Found by** a model that read [our fix](former-keeper-never-hands-on.md), c1654ac8.
- **How it showed** (simulated). One keeper alone had 100 messages, and died. The others passed them as a hole, and trimmed older history. It was replaced, returned, and deleted its copy before they had fetched it.
- **Cause.** A leaver stops naming its log to a neighbour that has declined a part, since that one will be no heir. The fix made a keeper an heir all the same, so it was never asked about the rest.
- **Fix.** Among keepers, an unwanted part is no refusal. The leaver names all of its log, and waits until the heir has what it wants.
- **In vain.** A hole of one message, even of 60 KB, did not show it: the heir asks each new neighbour for its holes, and won that race.
- **Test.** `TestAFormerKeeperHandsOnTheLastCopyOfAHole` fails without the fix. It has no case on real nodes.
- **Cost.** One round trip for each 32 bundles that have expired at the heir.
