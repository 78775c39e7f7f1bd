# Purged spam hid a real mention from summaries

**Found by** a tester, which was a model, on real nodes.

**How it showed.** Ann mentioned Bob, a spammer mentioned him 250 times, and a moderator purged the spammer. Bob's summary listed no mention, said for good that there were more, and counted 251 messages.

**The cause.** Each request read at most 128 of the member's tags in the index, and the hidden ones used that up every time. A backlog of over 200 entries was never read, whatever it held.

**The fix.** A count goes on until it has 200 messages to show, so it reads past any amount of spam. For a longer backlog the index remembers under which records a tag was hidden, and the next request passes over it.

**The test.** `TestASummaryLooksPastVoidSpam`, and `cases/previews/mention_is_listed_behind_purged_spam.py`.

**The cost.** One round trip for each 2,048 hidden messages in the backlog. A full index takes 1.5 MB, where it took 1 MB.
