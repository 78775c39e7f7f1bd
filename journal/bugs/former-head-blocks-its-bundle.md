# A member that joined again from now waited for ever at one bundle

- **Found by** a model, in drawn seed 5011073 with `--size 3`. It was never released.
- **How it showed.** Two members had 52 messages parked for nine minutes, and reported nothing. A neighbour held the gap, and served it every two seconds (simulated).
- **Cause.** The bundle held a message that was a head of the member's former log. Such a bundle is dropped, once that message is noted as history. It was dropped again each time, although it was itself cited.
- **Fix.** Only a former head that is not yet noted drops its bundle.
- **Test.** `TestBundleThatHoldsAFormerHeadBlocksNoMemberThatJoinsAgainFromNow`.
- **Cost.** None.
