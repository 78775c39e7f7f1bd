# A long record stopped a rolling upgrade

- **Found by** a model that tested the fixes to keepers' readiness, which had caused it (`cases/upgrade/format5_keeper_never_gets_long_record.py`).
- **How it showed** (real). After a purge of 7,000 posts, the first upgraded keeper stayed filling.
- **Cause.** An older sibling cannot send so long a record in a call, so it must come over a link. But the channel had no links until it had the record.
- **Fix.** While such an answer is not whole, the channel may link.
- **Test.** Seen to fail before: the case. There is no Go test, since it takes the older program.
- **Cost,** by the code. For that time, and only beside older keepers, a banned member could link too.
