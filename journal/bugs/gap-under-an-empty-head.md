# A visitor neither searched nor linked for a gap under bundles with no news

- **Found by** `skein-lab fuzz --brief`, seed 57010903, soon after 027ec258.
- **How it showed** (simulated). A phone lacked 34 messages for 40 minutes. Each `Sync` failed, and nothing was reported.
- **Cause.** A gap is searched for only if a new message or a neighbour's head waits for it. The keepers' heads did not count.
- **Fix.** They do.
- **Test.** Seen to fail before: `TestAClientSearchesUnderAHeadThatHoldsNoMessage`.
- **Cost.** None that we know of.
