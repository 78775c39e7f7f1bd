# A keeper served a third of its wakes in channels with many heads

- **Found by** a model acting as tester, with `skein-bench keeper`.
- **How it showed** (real). After a load of sends, a keeper on one core served 4,200 wakes a second in place of 12,600. The published rate held only for channels with one head.
- **Cause.** Each answer listed all heads, and a welcome has room for about one in each. So a wake took six packets and a second round trip. If the answers just fitted, the ticket did not, and the next wake made a full handshake.
- **Fix.** A keeper answers with a digest if the phone has the same heads. A phone pads its hello for several heads, and asks for a ticket that had no room. [The design's entry](../wakes-with-many-heads.md) has the figures.
  The benchmark now gives its channels twelve heads, gives each load new phones, and checks that they have tickets.
- **Tests.** `TestALookThatFindsNothingNewCostsTheSameWhateverTheHeads` and `TestACallerGetsTheTicketThatItsAnswersLeftNoRoomFor` fail without the fixes. `TestAHintThatFitsByChanceHidesNoMessage` guards `Sync`.
- **Cost.** A look has one more byte, and a hello up to about 290, if the phone has several heads. Phones of earlier releases gain nothing.
