# Half of a mute voided posts that it keeps

- **Found by** a model acting as tester.
- **How it showed** (real). The owner had all 60,000 posts of a bot, and muted it. The bot woke on 2 Mbit/s, and for seconds called kept posts void. The docs say to send a void post again.
- **Cause.** A record lists up to 50,000 IDs, so the mute was two records. Each is a whole mute, neither named the other, and a visitor applied the first as soon as it came.
- **The same kind.** A link handed over what it had at 2 MB, or when a pull broke off. And a crash could store one received part without the other.
- **Fix.** Each part lists a mark with its number, the count of parts and a digest of them all. A receiver checks a part's signature and holds it in memory until it has the rest. It then applies them in one step, and writes them so that they count only together. The policy is unchanged, so the same records give the same verdicts in every release.

| Option | Verdict |
| --- | --- |
| The policy ignores a Lower until all its parts are there | Not built. If a part is lost, old and new nodes disagree for good. |
| With no mark, hold a long Lower while its source names further long records | Not built. It delays a ban behind an unrelated redaction, misses a short last part, and needs state for each source. |
| Apply a lone part after a timeout | Not built. A slow line looks like a lost part, and a phone that restarts often would never agree. |
| A mark, and a lone part counts once a source offers it a second time with nothing further | Chosen. The second offer rules out a source that got both parts in the middle of its listing. |

- **Tests,** seen to fail before: `TestAVisitBringsALongMuteAllAtOnce`, `TestALinkBringsALongMuteAllAtOnce`, `TestAForgedPartDoesNotCompleteAMute`, `TestACrashDoesNotLeaveHalfOfAReceivedMute`; case `moderation/half_received_mute_voids_nothing`. `TestHalfOfAMuteCountsIfItsSourceHasNoMore` guards the agreement.
- **Beside aa13b6f9** (real, one run each). With keepers of that release, no kept post was void at a new reader. A reader of that release called some void for 0.9 s, and then agreed.
- **Cost.** Such a mute takes effect only when its last part has come, and a restart loses the pending parts. Each part's signature is checked twice.
- **Left.** An earlier release signs parts with no mark, applies each part alone, and can pass a lone part on. Past 32 MiB of pending parts, further ones count at once.
