# Trimmed text stayed in a later bundle that repeats it

- **Found by** a model acting as tester, at an earlier release.
- **How it showed.** A carrier was not heard for 18 s, so some messages were packed twice. Once a reader had trimmed them, the text of 10 of 519 was still in its files (real).
- **Cause.** The later bundle is signed and cited, so it was kept whole until its own turn came.
- **Fix.** A store with a limit keeps each text only in the record that logs it. A bundle's hash takes each payload's own hash in its place, so the bundle can be **abridged** and keep its ID and signatures.
  - It is abridged when it is appended. So no sealed file is rewritten, and a crash has no new step to fall into.
  - It is served whole again for as long as the log has those texts. The abridged form leaves a member only after that.
  - The parser turns an omitted message into a cite. So no other code can meet a message with no payload, and nobody can hide a message by omitting it: the reader waits for it, fetches it, or reports it.
  - The signatures of omitted messages are still checked, or some members would take a bundle that others refuse.
  - Mending works out which form the damaged record had.
- **Tests.** `TestTrimmedTextIsInNoBundleThatRepeatsIt` fails without the fix. `lab/sim/abridged_test.go` has the readers of an abridged bundle. `trimmed_text_in_kept_bundle` passes, with 0 of 523 texts left, and so does `repeated_bundle_is_served` (real).
  The store's model check now expects a bundle either whole or without exactly the texts that the log lacks.
- **Cost.**
  - A member that never had an expired message now reports it as a gap, where the later bundle brought it back.
  - At a member with a limit, such a bundle is no second copy against damage.
  - The unreleased builds 366cc61 and ccc9f58 cannot parse the form. With only such a holder in reach, ccc9f58 kept its link, sent 235 packets in 20 s, and did not get the bundle or what follows it (real).
- **Not chosen.** Trimming the later bundle early deletes younger entries. Keeping the earlier entry as long breaks the age limit. Overwriting in place has no room for the hash of a short text. Erasing on disk alone swaps the leak for a gap.

## What stays open

A bundle that came while the member had no limit is whole, and stays so if a limit is set later: `late_limit_leaves_repeated_text` (real). Abridging at every member would cure that. But members with no limit would lose a second copy against damage, for a promise that they have not asked for.

A bundle also stays whole if it or the message is of format 1, which hashes payloads in place; if it is of the series `0xffff`; or if the hashes would take it over the largest size.
