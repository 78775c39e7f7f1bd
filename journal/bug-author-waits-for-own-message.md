# An author that is far behind waits ten minutes for a message in its own outbox (open)

- **Found by** drawn seed 12300770 with `--overrun`, traced by a model. It was shown only in the simulator.
- **How it shows.** Six members trim to 61 KB at 188 messages a second, and syncs fail. One falls far behind. From 135 s on it delivers nothing, with 7,400 messages parked and 1,828 in its outbox. It shows that it is catching up, and reports nothing missing. With a longer run it moves again after 11 minutes, and all promises hold at 719 s.
- **Cause.** The carrier had published the author's messages, and the bundles were trimmed before the author had them back. Three waits then make a circle.
  1. What the author has parked cites one of those messages, so it stays behind. That message is in its outbox, so the search counts it as held, and neither ends nor reports it.
  2. The author hands the oldest one over again. The carrier answers that it lacks an old cite of it, and does not publish it.
  3. An author that is behind trusts a carrier that answers for `catchUpPatience`, which is ten minutes, before it publishes alone. The released code has that rule too.
- **Wrong guesses.** The search's clocks looked stuck, but are right not to run for a message that is at hand. The seed passes without the rules for a thin reader, which are no part of the circle.
- **Tried.** Deliver the outbox's messages here, up to the last that is a gap: what cites it shows that they were published. The seed then settles at 93 s. Switched on only at 200 s, in the middle of the stall, it settles at 242 s. It is not in the product, since no tester has tried to break it.
- **Test.** `TestSeedInWhichAnAuthorWaitsForItsOwnMessage`, which is expected to fail.
