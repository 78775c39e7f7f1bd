# A holder that sleeps after each Sync never lends a long message (open)

- **Found by** a model acting as tester, after 330eb025 (`cases/bugs/sync_ends_before_photo_is_lent.py`).
- **How it showed** (real). On 384 kbit/s, none of six expired photos had moved after ten wakes.
- **Cause.** By the code, `Sync` waits only 1 s for [loans](../loans.md), which do not travel in parts.
- **Fix.** Not tried.
- **Test.** The case, which is expected to fail.
