# A returning server vouches without those who joined meanwhile (open)

- **Found by** a model acting as tester, at 330eb025 (`cases/bugs/returning_server_vouches_past_newcomers.py`).
- **How it showed** (real). A server was cut off for 90 s, in which two members joined and confirmed a message. A phone that woke as it returned got a `Sync` by neighbours without that message.
- **Cause.** By the code, `Everyone` and `AbsentAmong` go by the roll, and ignore the introducer's roster.
- **Fix.** Not tried. Both should await a fresh roster, as a leaver does.
- **Test.** The case, which is expected to fail.
