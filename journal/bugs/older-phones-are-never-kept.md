# New keepers never kept the messages of older phones that had trimmed

- **Found by** a model acting as tester, in the change that has keepers go by a member's word.
- **How it showed.** Two phones of bd7c819 visited for 1 to 2 s at a time. After 130 s nothing of theirs was kept (real, 4 of 6 runs).
- **Cause.** They send no disclaimer, and were seldom linked while the keepers searched.
- **Fix.** Such a phone answers a receipt at once with all that it holds of what the keeper lacks. An empty answer now counts as its word. A new phone marks its empty deposits, so that they never do.
- **Tests.** `TestAnOlderPhoneDisclaimsWhatItIsAskedForAndDoesNotSend` fails without the fix. `format5_phones_are_never_kept` passes (real, 6 of 6 runs).
- **Cost.** 9 bytes in an empty deposit. An older phone also sends nothing while it uploads to another keeper. If it then sleeps, keepers may pass what it holds, and only a newer phone or a link fills that hole.
