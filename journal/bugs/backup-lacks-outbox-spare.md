# A backup left out the outbox's spare

- **Found by** a model acting as tester, on real nodes (`cases/backups/holds_outbox_or_fails.py`).
- **How it showed.** One sector of `outbox` was zeroed under a running node. The backup succeeded, and of 20 saved messages the restored node delivered 6. The folder itself delivered all.
- **Cause.** An entry's two copies in `outbox` lie side by side, and damage to them shows only at a start. The backup took the file unchecked, and not the third copy.
- **Fix.** It takes the spare too, as far as the same entry.
- **Test.** `TestSnapshotOfADamagedOutboxHasItsSpare`, which fails without the fix. The case passes (real).
- **A regression of that fix.** A spare that could not be read then failed every backup (`backups/works_with_unreadable_spare.py`). Such blocks now go as zeros: `TestUnreadableSpareFailsNoSnapshot`.
- **Cost.** A backup is larger by half the outbox.
