# Discard forgot the key of a message that was confirmed early

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A phone's answer to a preview was confirmed. The phone discarded the channel and joined again. A retry then got `ErrBusy`, or posted the text twice if the folder had become a new device (real, 3 of 3 runs each).
- **Cause.** The store kept only the keys of messages that had left the outbox, since it took all the others for unconfirmed.
- **Fix.** The keys of the messages that `Settings.Confirmed` names are kept too. The same goes for a channel that is discarded while it cannot be opened, and for one that is left on a full disk.
- **Tests.** `TestTheKeyOfAConfirmedAnswerOutlastsADiscard` fails without the fix. `TestKeysOfEarlyConfirmationsAreKeptAndSalvaged` covers the other two ways. The case is `retries/retry_of_confirmed_answer_after_rejoin`.
- **Cost.** None.
