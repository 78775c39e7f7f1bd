# A helper could grow a reader's memory, and give it a guide

- **Found by** a model that reviewed the design. Both need a changed client, and were shown only in package tests.
- **Cause.** A slice is bounded by its bytes, and an empty bundle has none but takes 24. And a reader took a helper's notes as it takes a keeper's, among them the guide, which is stored and names the addresses to read from.
- **Fix.** A bundle that is shorter than a signature ends the read. From a helper, the notes that speak for the fleet are ignored. An honest helper sends neither, so this costs nothing.
- **Tests.** `TestEmptyBundlesAreNotQueued` and `TestAHelperDoesNotSpeakForTheFleet` failed without the fix.

The same review had three more leads, which need no change:

| Lead | Verdict |
| --- | --- |
| A keeper's failed read counts as a denial | It does not. The failure marks the channel as broken before the answer's standing is read, so the keeper refuses. `TestAKeeperDoesNotDenyWhatItFailsToRead` passes on the unchanged code. |
| A mirror that turns to a stale seat serves a banned key from a window that a better seat has filled | By reading only: another seat cannot continue the mirror's list of redactions, so the mirror drops its window if that seat's records differ. |
| A helper whose watched keeper hangs goes on serving | By reading only: [a hung keeper now looks dead](a-hung-keeper-looks-alive.md), which ends the helper's right to serve. |
