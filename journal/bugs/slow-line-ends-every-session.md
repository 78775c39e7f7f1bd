# On a line that had become slow, no call to a keeper ended

- **Found by** a model acting as tester, at bd7c819 (`cases/keepers/slow_phones_message_is_kept.py`).
- **How it showed** (real). At a round trip of 2.5 s and no loss, a phone's message was never kept. At 1.2 s between keepers, none got ready after restarts (`keepers/get_ready_despite_delay`).
- **Cause.** A repeated hello gives no sample, so the new session guessed the old round trip. It was then called dead before its first acknowledgement could come, and so was every later one.
- **Fix.** Until it has a sample, a session waits for at least the time since its hello was first sent. Retransmissions still go by the guess, so loss costs no more than before.
- **Test.** Seen to fail before: `TestCallsEndOnALineThatHasBecomeSlow`.
- **Cost,** by the code. A keeper that dies just after a slow handshake is noticed up to 15 s later.
