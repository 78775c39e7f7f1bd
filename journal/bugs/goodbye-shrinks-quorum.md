# A goodbye shrank the quorum

- **Found by** models acting as testers, at c127f9f.
- **How it showed** (real). With three of five members asleep, one receipt confirmed a message in 10 ms. It did so too when they had woken again.
- **Cause.** A member that said goodbye was excused: it did not count as known, and was not dialled. A relayed one never counted.
- **Fix.** The excuse is gone, and the quorum goes by [the roll](../the-roll.md).
- **Tests.** Seen to fail before: `TestAbsentMemberIsWaitedForOnceWhateverItsLinkWas`, `TestMembersThatSleptEarlierCountAfterAWake`. Cases `confirmation/sleepers_count_towards_quorum`, `confirmation/needs_three_receipts_after_wake`.
  The first replaces `TestAMemberThatSaidGoodbyeDoesNotDelayConfirmation`, which demanded the opposite of the promise. It keeps that test's 2 s for the next message.
- **Cost.** With fewer than three others in reach and one asleep, messages are confirmed no sooner than 10 s after the last loss of a link or a wake, where they took one round trip.
  Drawn seeds had never shown this: their sleepers said goodbye once they were offline. Now the goodbyes get out.
