# In a ring of four, two receipts confirm at once

- **Found by** a model acting as tester, in a record of real nodes.
- **How it shows.** Four phones behind symmetric NATs joined in turn, and in 3 of 7 channels their relayed links formed a ring. A message was then confirmed in 0.02 s by two members, in 3 of 3 runs. Nothing was lost.
- **Cause,** from the code. A receipt says how many members its sender knows, and not which. In a ring every count is 2, so the author takes its two neighbours for all there are.
- **Fix.** Before it takes its neighbours for all there are, an author exchanges rolls with them, once for each link. A pair need not.
- **Other shapes.** Without the exchange, rows of four and five and a ring of five fail too, for an author with two neighbours. With it they pass, as do a star, a diamond and a trio with a tail, also when the unseen member joins after the exchange (simulated). An author at the end of a row confirms by one receipt at once. That is within the promise, since it has been dialling for a second link all along.
- **Tests.** `TestAuthorWaitsForAMemberThatOnlyOthersKnowInEveryShape`, `TestRingOfFourWaitsForAThirdReceipt`, and the case `confirmation/needs_three_receipts_in_ring_of_four`.
