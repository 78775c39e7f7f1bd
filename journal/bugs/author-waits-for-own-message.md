# An author that was far behind waited for a message in its own outbox

- **Found by** drawn seeds 12300770 and 15003013 with `--overrun`, traced by a model. It was shown only in the simulator.
- **How it showed.** Six members trim to 61 KB at 188 messages a second, and syncs fail. One falls far behind. From 135 s on it delivered nothing, with 7,400 messages parked and 1,828 in its outbox. It showed that it was catching up, and reported nothing missing. With a longer run it moved again after 11 minutes.
  In the second seed 741 messages stayed unconfirmed for ten minutes, and three trimmed gaps above the wait were reported and not given up.
- **Cause.** The carrier had published the author's messages, and the bundles were trimmed before the author had them back. Three waits then made a circle.
  1. What the author has parked cites one of those messages, so it stays behind. That message is in its outbox, so the search counts it as held, and neither ends nor reports it.
  2. The author hands the oldest one over again. The carrier answers that it lacks an old cite of it, and does not publish it.
  3. An author that is behind trusts a carrier that answers for `catchUpPatience`, which is ten minutes, before it publishes alone. The released code has that rule too.
- **Wrong guesses.** The search's clocks looked stuck, but are right not to run for a message that is at hand. The seed passes without the rules for a thin reader, which are no part of the circle.
- **Fix.** No member waits for what is in its own outbox. Once such a message is a gap, the member delivers it from there, with those before it: whoever cites or names it has had them.
  A first form did so only when the hand-over was next due, and only for a cite. It now follows each look at the gaps, and covers a neighbour's head too.
- **Test.** `TestSeedsInWhichAnAuthorWaitedForItsOwnMessage` fails without the fix. The seeds settle at 118 and 102 s. Switched on only at 200 s, in the middle of the stall, the fix settles the second at 217 s, so it does not pass by chance.
- **Cost.** The author's log holds those messages twice if their bundles still come.
