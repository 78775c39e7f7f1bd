# Refused messages kept a cold waker's later ones unconfirmed

- **Found by** seed 57040860 of `skein-lab fuzz --brief`.
- **How it showed** (simulated). Under a full quota, 84 messages that the other member had stayed unconfirmed for 40 minutes.
- **Cause.** One wait is stored, and each sleep stored that of the oldest message. The only other member had skipped that one, so the 10 s of the others began anew in each wake. We had guessed that asking about the skipped ones took the whole wake. It did not.
- **Fix.** The stored wait is that of the oldest message that is not refused.
- **Test.** `TestWaitBehindARefusedMessageAddsUpOverRuns`, seen to fail before, and the seed.
- **Cost,** by the code. None.
