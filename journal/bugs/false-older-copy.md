# An untouched folder was called an older copy

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** An author with stranded messages gave up a gap, and then refused sends (real).
- **Cause.** It took the last message in its outbox for the last that it had sent. A stranded one is older than confirmed ones, which a neighbour's cut rightly covers.
- **Fix.** The cut must also reach above all that the log held at the start.
- **Tests.** `TestAuthorWithStrandedMessagesIsNoOlderCopy`; case `restores/gap_starts_no_recovery`.
- **Cost.** None.
