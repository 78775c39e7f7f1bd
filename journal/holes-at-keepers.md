# When may a keeper pass a message that it lacks?

A keeper parks what follows a missing message, so nothing behind it is kept. It used to pass the message once messages of two authors waited.
Models acting as testers showed that to be wrong both ways (real). Two authors may simply both have the message, and a sole author waited for good.
And once a keeper had all heads, no visit filled what it had passed.

## The rule

A keeper passes a missing ID only on a word: a depositor's disclaimer, or a neighbour's stance in the search. It then calls the ID a hole, and seeks it.
The options below were weighed by argument, unless a run is named.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When does a word take effect? | After the usual search | At once. A keeper that lags would pass what its siblings hold. |
| Does "it is under my horizon" count? | Only for an ancestor of what that member has delivered | Always. Any newcomer from now would make a half-sent message's sequel a head, and fail every `Sync`. |
| Which gaps does a receipt name? | All under the message's height | Only its ancestors. A backlog too large to park is sent from the bottom, whose gap is not yet joined to the top. |
| How do holders learn of holes? | A request has a digest, and the answer has the list only if that differs | A summons, which links every holder. A digest in every answer, which lengthens each wake's first packet for good. |
| Whose cut may a keeper borrow? | A sibling's, for what has expired | A phone's. Under a borrowed cut, a filled hole's ancestors are skipped. |
| What does a keeper say of a hole that members have trimmed? | `Forgot` to phones, `Unsure` to siblings | `Unsure` to all. We built that. The keepers' own earlier `Insists` stayed in the search, and a newcomer took over 130 s to start (simulated, two runs). |
| And of one that was skipped or given up? | Nothing to phones, `Passed` to siblings | `Passed` to all, on which readers give up |

## Wrong guesses

- We first kept the rule that a keeper passes what a linked sibling has delivered the heads without, taking it for proof. A tester broke it with a damaged sibling.
- With keepers that only park, a reader heard nothing of an answer whose question was gone. Keepers now tell their neighbours of it. Two authors prove that somebody had the question, which is reason to report it and none to pass it.
- Only the last four words for an ID were remembered, so phones displaced the sibling's word that a refill needs. Seed 511 of `--brief` found it, and `TestASiblingsWordOutlastsThoseOfManyPhones` shows it.

## What is left

- Keepers do not name a head that all its holders trimmed before any keeper had it. A visitor that lacks it is told only once somebody cites it, or when it links (seed 589 of `--brief`, simulated).
- A keeper that passes an ID on one sibling's word, while the other holds it and is down, counts as ready before it has asked the other. It asks when their link comes up.
- Old history that fills a hole enters the log last. Under a byte limit it can push out newer messages.
- Older phones fill no holes on a visit, and older keepers name none.

## Brief sleepers in the simulator

`skein-lab fuzz --brief` draws sleepers that never stay awake. Its first run failed 33 of 150 seeds, most of them because the simulator did not notice that keepers had trimmed.
At the end 5 of 500 fresh seeds failed (simulated). `TestSeedsThatShowOpenBugsOfBriefSleepers` has them.
