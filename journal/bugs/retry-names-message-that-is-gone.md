# After a restore, a retry named a message that was gone

- **Found by** a model acting as tester, in drawn seed 133900237 with `--attached --brief --previews --tunnels`, at 0fe3b940.
- **How it showed.** A retry returned "already saved" for a message that the node did not hold, and that no other member had had (simulated).
- **Cause.** There were two, and the seed showed the second once the first was fixed. A forgotten message gets its key back as it enters the log, and a failed or torn commit took back the message but not the key. And retention trimmed such a message before it had been confirmed again, since only the outbox held retention up.
- **Fix.** A failed commit forgets those keys, and a start ignores the ones past the outbox's mark whose messages the log lacks. Retention keeps a returned message until it has receipts, unless every neighbour refuses it.
- **Tests.** `TestStrayThatTheLogDidNotKeepHasNoKey` and `TestRetentionKeepsAReturnedMessageUntilItIsConfirmed` fail without the fixes. The seed passes.
- **Cost.** A restored node may stay over its limit until it meets another member.
