# Why did a stranded message that arrives late take minutes to be confirmed?

Drawn seed 15043007 with `--overrun` ends, at ccc9f58, with 15 messages unconfirmed although another member has them (simulated, traced by a model).

An author has 6,476 stranded messages, since both other members joined from now. One of those trims, so a query for an old ID makes it fetch that message and a few before it.
The author has just been refused those few, and hears of them only in its next round of retries. A round asks about 32 messages every 2 s, which here takes 400 s, and the run ends first.
With 20, 40 or 180 minutes to settle, every message that another member has is confirmed. Nothing is lost, and no answer is wrong.

A receipt for an old message now makes the author ask about the refused one before it. What to do when that refusal is taken back was the harder part:

| Option | The seed |
| --- | --- |
| Drop all that neighbour's refusals, as for a [backlog](bugs/late-backlog-stays-stranded.md) | Fails: 6,008 messages are unconfirmed at the end, and only 2,272 of them count as stranded. |
| Drop the refusals within 32 messages of any receipt for an old message | Passes, but a skipped message then holds up the next. |
| Drop them only around a refusal that is taken back | Passes, but of a backlog of 1,000 that arrives together, 901 stay. |
| **Likewise, and go on from each of those that gets a receipt** | Passes, and so does the backlog. |

On real nodes the backlog's case then took 15 to 25 s in most runs, where it had taken under 10. We guessed that 32 was too few, but a growing reach changed nothing. The single
question was also sent about messages that only *another* neighbour had refused, and while it was out no batch went: 12 messages a second. Without those, all six runs had confirmed the backlog
by the time that it had arrived.

A message that arrives by itself, with no question about a neighbouring one, still waits for the round of retries.

The tests are `TestStrandedMessagesThatArriveWithALaterOneAreConfirmedSoon` and `TestSeedInWhichStrandedMessagesArriveJustAfterTheirRefusal`.
