# A revocation went ahead after its Sync had failed

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** Two sleepers woke together, and one revoked the invite. That shut out a newcomer, and voided her confirmed post (real).
- **Cause.** The Sync's error was dropped, and one stale neighbour satisfied `RecordsSynced`.
- **Fix.** The Sync must succeed, and not by its timer alone.
- **Tests.** `TestNeighboursThatHaveJustStartedAreNoGroundForALowering`; case `moderation/revocation_needs_successful_sync`.
- **Cost.** Among members that have all just woken, with one absent, calls are refused for up to 40 s.
