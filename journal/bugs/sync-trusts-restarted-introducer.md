# A `Sync` believed an introducer that had just restarted

- **Found by** a model that tested [the headcount](../who-else-is-there.md) (`sync/has_all_after_introducer_restart`).
- **How it showed** (real). Two members woke a second after the restart, and vouched for each other without the confirmed message of two newcomers.
- **Cause.** Only leavers waited for the members to register again.
- **Fix.** For that minute no headcount vouches.
- **Test.** `TestARestartedIntroducerVouchesForNoSync`, seen to fail before.
- **Cost.** Meanwhile a `Sync` with no witness takes 2 s, and is by `nobody`.
