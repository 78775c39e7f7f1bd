# The retry of a void message looked like a success, once that was trimmed

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** An author with an age limit retried a send that a mute had overtaken. It got the first ID with the state `unknown`, and nobody showed the text.
- **Cause.** A key outlasts its message, and only the message said which grant it was written under.
- **Fix.** The settings note from which height the folder has used each grant. The retry brings the post, so both are known, and `State` then says `Void` too. The text is the retry's own.
- **Not chosen.** Listing the void IDs at each trim would miss a ban that comes afterwards.
- **Tests.** `TestRetryOfATrimmedMessageSaysWhetherItIsVoid`, seen to fail before; case `retries/trimmed_void_try_is_reported`.
- **A second fix.** Another tester showed that a departure kept the keys and not those notes. It now keeps both: `TestRetryAfterJoiningAgainFromNowSaysThatItsMessageIsVoid`, and case `retries/void_try_is_reported_after_rejoin`.
- **Cost.** A field in the settings. The first send under each grant waits for their write.
- **What is left.** The state stays `Unknown` for a trimmed message that an earlier release saved, or that the folder only got back from others.
