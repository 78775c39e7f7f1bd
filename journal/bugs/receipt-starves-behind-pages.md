# A receipt waited behind pages on a policed line

- **Found by** one of seven runs of `cases/keepers/kept_is_reported_during_catch_up.py`, in which the author waited 40 s.
- **How it showed** (real). Six more runs on one or two cores passed. With 30 such authors in a run, 8 and then 4 waited over 10 s, and up to 33 s.
- **Cause.** In the three traced, one keeper answered within milliseconds throughout, and the other two not for 11 to 25 s. The phone had been summoned to the mesh, which used up its line. We infer the rest from the code and the fix: a policer then passes only small packets, and a receipt shared a full one with a page, or waited for a window full of lost ones.
- **Wrong guess.** That the receipts had come, and were not counted as ahead of the log. The log of a patched build showed that they came late.
- **Fix.** In a session, a message of up to 256 bytes shares no packet with the start of a long one. One such packet at a time may pass a full window.
- **Tests.** `TestAShortAnswerPassesWhereNoFullPacketDoes` fails without the fix. With it, the longest of 30 waits was 3.2 s (real).
- **Cost.** One small packet more where short and long answers meet.
