# Requests for what nobody held kept a held message away

- **Found by** drawn seed 83009438 (simulated). The message came 36 s late, after the app had given it up.
- **Cause.** A neighbour keeps a live request for a bundle that it lacks, and says nothing. Each such silence was a strike. Two strikes rested the link, and five wrote it off, so its heads were dropped unasked. A quiet channel does not name them again.
- **Fix.** Only silence about history is a strike, since a request for history always gets an answer. A head is asked for even from a link that has been written off.
- **What the fix broke.** Answers to 600 old messages then failed on 22 of 60 seeds, against 1 of 60, with `ErrUnknownAnswer` for a message that the member had read. Writing the link off had hidden four faults by emptying the queue:

  | Fault, each mended on top of the last | Seeds that fail |
  | --- | --- |
  | The answer "it is inside that bundle" did not count as a sign of life | 8 of 60 |
  | An inquiry took a slow fetch for proof that the member never had the ID, and the bundle found its link's quota taken by its own messages | 3 of 60, now only too slow |
  | In the queue the bundle waited behind all its own messages | 0 of 100 |

  Asking the holder again after 1 s in place of 2 was a wrong guess: 7 of 100 stayed slow.
- **Tests.** `TestSeedInWhichRequestsInVainGoToTheOnlyLink`, though later changes to the protocol have given that seed another course. These were seen to fail without their fixes: `TestGapsThatNobodyHoldsDoNotKeepTheOnlyLinkFromServingTheRest`, `TestHeadOfALinkThatWasSilentIsAskedFor` and `TestOldQuestionThatIsSlowToComeIsNotCalledUnknown`.
