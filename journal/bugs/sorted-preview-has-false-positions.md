# Going on from the middle of a preview's page skipped and repeated messages

- **Found by** a tester, which was a model. It is in the seventh release. On a page with history that had filled a keeper's hole, eight of nine positions led to the wrong messages.
- **Cause.** The phone sorted such a page by height, so that the history came before its answers, and left the positions in their places. Only the first and the last were then true.
- **Fix.** A page keeps the keeper's order. The history is marked `Late`, as the manual has always said. The test of the sorting is gone with it.
- **Tests.** `TestEachPreviewedPositionLeadsToTheRestOfAPageWithAFilledHole`, and the case `previews/positions_hold_beside_a_filled_hole`.
