# Trimmed text stayed in a later bundle that repeats it

- **Found by** a model acting as tester, at an earlier release.
- **How it shows.** A carrier is not heard for 18 s, so some messages are packed twice. Once a reader has trimmed them, the text of 16 of 497 is still in its files (real, at ccc9f58). It goes when the later bundle expires. The case is `retention/trimmed_text_is_in_no_file`.
- **Cause.** The later bundle is signed and cited, so it is kept whole until its own turn comes.

## The fix that we built, and took out

It is commit dcaef20. A bundle's hash takes each payload's own hash in its place, so a bundle can be **abridged** and keep its ID and signatures.

- A store with a limit abridged a bundle as it appended it, so that each text was only in the record that logs it. No sealed file was rewritten.
- It served the bundle whole for as long as it had those texts.
- The parser turned an omitted message into a cite, so nobody could hide a message by omitting it.

Among members of that build it worked. The case passed, with 0 of 523 texts left, and so did `promises/repeated_bundle_is_served` (real). Two runs of 300 drawn seeds passed, one with every repeat abridged and served so (simulated).
It left the text in bundles that had come before the limit was set: 17 of 508 (real).

But ccc9f58 has the same wire and disk version, and cannot parse the form. We had seen it wait at such a bundle, and wrongly judged that tolerable. A model acting as tester then showed, on real nodes:

| With ccc9f58 | Result |
| --- | --- |
| A newcomer among five members with byte limits | No message after 100 s, and no other version reported, in 4 of 5 runs |
| Started on such a folder, and joined again | It shelved the channel, and 10 of 10 saved messages were lost, in 5 of 6 runs |

That was worse than the bug, so the commit waited for a new format.

## The fix, in format 5

It is the same, with four changes.

- **Every store abridges, with a limit or without.** A limit or a budget can be set later, which had left 17 of 508 texts.
- **A record with both a repeat and a late message can be mended.** The first version took every message that had been given up for omitted, and so could not find the stored form.
- **A record waits for the damaged ones before it.** Its form follows from what those logged. At first that counted as a mend in vain, and reads stalled for a minute, as a model acting as tester found (`disk_damage/abridged_record_is_repaired_promptly`).
- **A copy that lacks a text of the damaged record makes that message the thing to find.** Neighbours with only such copies counted as holders, so the record was never mended and never missing (`disk_damage/abridged_copy_is_repaired_or_reported`, by the same tester).
  A search for the bundle cannot tell the forms apart. One for the message needs nothing new, finds a whole copy anywhere, and ends in `GiveUp` if there is none.

The case passes, with 0 of 493 texts left (real). Abridging always has a cost in the simulator, where members share a bundle's bytes. These are single runs of `rush.toml` with 1,000 members and 60 s of warm-up, on a busy machine:

| | CPU, s | Peak memory, GB |
| --- | --- | --- |
| Only under a limit, so not at all here | 196 | 1.67 |
| Always | 203 | 1.99 |
| Always, and parsed again by the shared codec (chosen; a slightly later commit) | 207 | 1.71 |

The first two gave the same report, byte for byte. What stays whole is a bundle that an earlier format stored, and one of the series in which a restored author packs its messages again.

## Why there was no fix within format 4

A member that lacks the bundle takes it only with every payload. So one that can serve it has the text, and one that has erased the text cannot serve it. If all have limits, an absent member then gets a gap in place of messages that have not expired.

| Other way | Why not |
| --- | --- |
| Trim the later bundle early | It deletes the younger entries before it |
| Keep the earlier entry as long | The text stays just as long, and the age limit breaks too |
| Keep the whole bundle only in memory | A restart brings the gap |
- **A stall that the fix brought,** found by drawn seed 230063 with `--overrun`. A member had an abridged bundle parked, asked for an omitted message, and was told that it is inside that bundle. It then waited 7 s for a bundle that it already had, once for each of 100 messages in a chain. Now it asks for the message alone at once. `TestMessageThatAParkedBundleOmitsIsFetchedAloneAtOnce`.
