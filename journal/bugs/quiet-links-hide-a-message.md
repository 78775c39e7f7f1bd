# A member of a kept channel waited for links that had died

- **Found by** a real run of 57,000 phones, where the smallest channels' p99 wait was 11.5 s.
- **Cause.** A member with two neighbours, or with none, did not read its keepers' feed. A quiet link does not show that its far end has died.
- **Fix.** The member [keeps its standing read](../following-beside-links.md) unless the channel is busy or the keepers have no room.
- **Test.** `TestAMemberWhoseLinksHaveDiedUnnoticedGetsAMessageAtOnce`
