# A revocation shut out a member that had joined through the keepers

- **Found by** the model that rewrote the calls.
- **How it showed.** A waking moderator linked to a stale phone first. A member that had synced and written nothing was shut out, in one run of two (real).
- **Cause.** A visit brings only authors' joins, so the list came from any neighbour.
- **Fix.** In a channel with keepers, a revocation dials them, and waits to compare its joins with one.
- **Tests.** `TestARevocationInAKeptChannelNeedsAKeepersJoins`; case `moderation/revocation_spares_silent_joiner`.
- **Cost.** It is refused while no keeper takes a link.
