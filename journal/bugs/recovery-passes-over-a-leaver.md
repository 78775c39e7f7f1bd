# A restored member did not wait for a holder that was still leaving

- **Found by** a model acting as tester, after 0fe3b940.
- **How it showed.** Bob alone held Ann's confirmed question. He began to leave, and slept before Cy had his log. Ann was restored, compared with Cy alone, and wrote a follow-up that members read first (real).
- **Cause.** A leaver is off the member lists from the moment that it says so, and a recovery asks only the members that stay.
- **Fix.** A leaver's neighbour stores the IDs that the leaver has offered and it still lacks. It names them to a recovery beside its own heads, so the comparison ends only once they have come. That needs no new frame, and ends by itself wherever the leaver hands them on. A mark on the leaver's name would have needed its farewell, which can be lost.
- **A bug in the fix.** A further tester showed that the IDs stayed for good after the leaver had discarded the channel, so that each later rejoin failed its `Sync`. The leaver's goodbye now takes them back: see `TestARecoveryDoesNotWaitForWhatALeaverHasDiscarded` and `rejoining/rejoiner_syncs_after_a_leaver_has_discarded`.
- **Tests.** `TestARecoveryWaitsForWhatALeaverHasYetToHandOn` fails without the fix. The case is `restores/restore_waits_for_holder_that_is_still_leaving`.
- **Cost.** Up to two more writes of the settings for each handover. If a leaver vanishes before it has handed a message on, later recoveries report it missing. A leaver that goes silent between its word and its first offer, which is one round trip, is still passed over.
