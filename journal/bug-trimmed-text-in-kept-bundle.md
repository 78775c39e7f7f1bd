# Trimmed text stays in a later bundle that repeats it (open)

- **Found by** a model acting as tester, at an earlier release.
- **How it shows.** A carrier is not heard for 18 s, so some messages are packed twice. Once a reader has trimmed them, the text of 16 of 497 is still in its files (real, at ccc9f58). It goes when the later bundle expires. The case is `trimmed_text_in_kept_bundle`.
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

That is worse than the bug. The commit can go back in with the next wire and disk version.

## Why there is no fix within these formats

A member that lacks the bundle takes it only with every payload. So one that can serve it has the text, and one that has erased the text cannot serve it. If all have limits, an absent member then gets a gap in place of messages that have not expired.

| Other way | Why not |
| --- | --- |
| Trim the later bundle early | It deletes the younger entries before it |
| Keep the earlier entry as long | The text stays just as long, and the age limit breaks too |
| Keep the whole bundle only in memory | A restart brings the gap |
