# The last leaver deletes its copy without a fresh roster (open)

- **Found by** a model acting as tester, after 330eb025 (`cases/bugs/thawed_leaver_trusts_old_roster.py`).
- **How it showed** (real). A newcomer was registered and online, and never got the history. The leaver had been frozen or offline for 40 s, or had no network for 8 s after its `Leave` (`offline_leaver_deletes_last_copy`).
- **Cause.** [The fix](leavers-ignore-registered-newcomer.md) trusts a roster of any age unless the node has slept, and a timer of 5 s ends its wait for a new one.
- **Fix.** Not tried. Only a roster that follows the call should count, however long it takes.
- **Test.** The case, which is expected to fail.
