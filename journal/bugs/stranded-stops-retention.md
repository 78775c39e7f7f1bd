# A stranded message stopped retention

- **Found by** a model acting as tester, at c127f9f.
- **How it showed** (real). With limits of 4 s and 100 KB, a log kept 1,505 entries and 2 MB.
- **Cause.** A member trims its own bundles only once others have its heads. A head that was a stranded message was never confirmed, and no new proof began while that one was open.
- **Fix.** A pin on a message ends when all refuse it, like any other. And a proof that stays open gives way to one of a longer log after 20 s, then 40, and so on.
  Replacing it alone would not do: a stranded message stays a head until its author writes again.
- **Tests.** Seen to fail before: `TestStrandedHeadDoesNotStopRetention`, `TestPinOnAStrandedMessageEnds`. Also `TestProofThatNobodyAnswersGivesWayToALaterOne`; case `retention/limits_hold_despite_stranded_message`.
- **Cost.** None.
