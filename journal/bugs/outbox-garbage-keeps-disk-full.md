# A disk that was full of confirmed messages in the outbox stayed full

- **Found by** a model acting as tester, on real nodes (`cases/disk_full/confirmed_outbox_frees_room.py`).
- **How it showed.** All 986 messages were confirmed, the outbox's files kept 12 of the 16 MB, and each send gave 507.
- **Cause.** Only a rewrite that removed trimmed text borrowed the reserve, which did not allow for the keys in the new files. A failed rewrite also forgot how much it would have freed.
- **Fix.** Any rewrite that frees half of the outbox borrows it, and the reserve covers the keys.
- **Test.** The two logged variants of `TestOutboxThatFillsTheDiskIsLoggedAndFreed`. The case passes (real).
- **Cost.** The reserve of a node that has sent 4,096 messages with keys is about 1 MB at least.
- **Wrong guess.** Half the outbox's size as the bound on that room was too little for short messages.
