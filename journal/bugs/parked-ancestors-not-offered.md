# A gap covered messages that another member had parked

- **Found by** a model acting as tester, in drawn seed 9400422 without carriers, at 4b7a0cd (simulated).
- **How it showed.** A member gave up a gap, and never got three of its ancestors. A neighbour with a byte limit had them parked behind a gap of its own, and delivered and trimmed them within a second.
- **Cause.** Heads were offered only if they lay under both a neighbour's floor and the highest gap. A parked run that ends higher is in no summary either, and nothing that the member held cited it.
  That is read from the trace and the code. The story below has that shape.
- **Fix.** While a search finds no holder and a neighbour has a floor, parked heads are offered whatever their height.
- **Test.** `TestAncestorOfAGapIsFetchedFromAMemberThatHasItParked`, seen to fail before. The seed had stopped replaying before the fix, so it shows nothing.
- **Cost.** More offers during such a search, within the same bounds.
