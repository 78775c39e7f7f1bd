# A neighbour that had just linked was no longer waited for

- **Found by** a model acting as tester, in recorded runs under faults: some messages were confirmed within 3 s by fewer than three members (real). Another model traced them in the records.
- **How it showed.** A partition healed, and a message was confirmed by 1 of 6 within 0.3 s of the author's linking to the other five.
- **Cause.** When an older message's 10 s ended, every neighbour that had not answered for it became overdue, and later messages do not wait for those. That included neighbours that had had no time to answer.
- **Fix.** A neighbour is overdue only once it has been linked for 10 s.
- **The other records** that we traced were within the promise: the author had dialled in vain for 10 s in a partition, or its neighbours had been silent for that long.
- **Test.** `TestNeighbourThatHasJustLinkedIsNotOverdue` fails without it.
- **Cost.** Beside a silent neighbour whose link never lasts 10 s, each message waits its own 10 s.
