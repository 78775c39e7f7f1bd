# After a torn write and a killed start, a member that never sent waited for all

- **Found by** a model acting as tester, on real nodes (`cases/restores/killed_start_waits_for_nobody.py`).
- **How it showed.** A member had only read. Its log had an unsynced tail, and the next start was killed as it cut that off. With one member away, each send was then refused, with disk damage as the reason. At 366cc61 it could send.
- **Cause.** It came with 2639054. The settings noted a possible loss and a certain one alike, and the next start took the note for the worst.
- **Fix.** The settings hold what was found, and hand it back to the store. So an interrupted start comes to the same finding, by the same code. That replaces `ErrShortened` and two more places that stored the note.
- **Not built.** Counting a folder with no `ID.sent` as one that never sent. That is wrong for format 2.
- **Test.** `TestCrashDuringAStartLengthensNoRecovery` kills a start at each step, and fails without the fix. The case passes (real).
- **Cost.** One more field in the settings, which is absent once the recovery is stored.
