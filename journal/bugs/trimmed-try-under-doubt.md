# A trimmed try did not count if some try could be void

- **Found by** seed 701606 of `--attached`.
- **How it showed** (simulated). After a revocation, a phone that trims was shown a post twice, with no `Repeat`.
- **Cause.** The store had the earlier try among its trimmed IDs. But where a try under some grant would be void, `triedBut` looked for one under another, and only in the log. The record of trimmed IDs named no grant.
- **Fix.** A trim XORs the grant into the last 8 bytes of the post that it lists. A search goes by the first 12, and gets the grant back from the rest.
- **Not chosen.** Counting every trimmed try would hide the retry of a void one. Leaving void tries out of the record would go wrong when a verdict changes later.
- **Test.** `TestATrimmedTryCountsUnlessItsOwnGrantIsVoid`, seen to fail before. The seed passes.
- **Cost.** No room. Older rows read as having no grant, and count as they did. An earlier release that opens the folder misses the posts that this one has trimmed in an owned channel.
