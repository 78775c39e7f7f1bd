# Why does a stranded message that arrives late take minutes to be confirmed?

Drawn seed 15043007 with `--overrun` ends, at ccc9f58, with 15 messages unconfirmed although another member has them (simulated, traced by a model).

An author has 6,476 stranded messages, since both other members joined from now. One of those trims, so a query for an old ID makes it fetch that message and a few before it.
The author has just been refused those few, and hears of them only in its next round of retries. A round asks about 32 messages every 2 s, which here takes 400 s, and the run ends first.
With 20, 40 or 180 minutes to settle, every message that another member has is confirmed. Nothing is lost, and no answer is wrong.

We left it. Clearing the refusals at each round would be quicker, but would hold up newer messages meanwhile, and make `Stranded` flicker. That is from the code, and was not tried.

`TestSeedInWhichStrandedMessagesAreConfirmedSlowly` shows it, and is expected to fail.
