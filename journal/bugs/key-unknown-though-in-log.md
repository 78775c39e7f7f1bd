# A key was unknown although its message was in the log

- **Found by** models acting as testers, at c127f9f, in five ways.
- **How it showed.** A retry returned a new ID, and every member had the text twice (real).
- **Cause.** A message whose key is lost is listed by its nonce, and the list had holes: a mark that the copy had never drawn, a kill between the log and the outbox, all behind the 16 MiB that return to an outbox, and the second of two messages with one nonce.
- **Fix.** Every logged message by the node's key that the outbox does not know is listed, and only its stamp decides. Messages that share a nonce take turns, up to 64; the first turn is the old row, so old folders open unchanged.
  A start lists whatever the outbox's files do not vouch for, and writes key tables as it goes.
- **The same mistake elsewhere.** A key table that lost a page in both copies forgot those keys; the log is now listed again. A failed read of a table refuses the bundle, where it left the message unlisted. A seal no longer vouches for rows that were not written.
  A search ends at the first empty turn, and tables expire oldest first, so listing a later turn writes the earlier ones again.
- **Tests.** The five in `internal/store/stray_test.go` fail without it. With no message listed, 3 of 300 drawn seeds fail (simulated).
  Cases `retries/key_returns_to_older_copy`, `retries/key_is_known_to_old_folder_after_move`, `retries/key_outlasts_kill_during_recovery`, `retries/key_is_recovered_behind_16_mib`, `retries/keys_with_colliding_stamps_stay_apart`.
- **Cost.** A row of 68 bytes, twice, for each message of another device with the same key. A start that finds no whole outbox reads the whole log. Listing a log again while the node runs holds its rows in memory until commits have written them.
