# A node's `Sync` passed over a channel that was set aside

- **Found by** a model acting as tester, at bd7c819 (`cases/sync/node_sync_fails_for_set_aside_channel.py`).
- **How it showed** (real). A read error at the start kept the only channel shut. `node.SyncBy` succeeded "by keepers", without a kept message.
- **Cause.** It walked only the open channels.
- **Fix.** It syncs those, and then fails with a `ChannelError` for the one that is set aside.
- **Test.** Seen to fail before: `TestANodesSyncFailsForAChannelThatIsSetAside`.
- **Cost,** by the code. It goes on failing until that channel opens or is discarded.
