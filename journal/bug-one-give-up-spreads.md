# One app's `GiveUp` made other members give up, and the message then never came

- **Found by** a model, which traced why `TestEveryInterfaceMarksALateMessage` failed in 4 of 30 runs on a loaded machine.
- **How it showed.** A newcomer skipped a message unasked that it should have listed as missing. In other runs the holder returned, and readers that had given the message up never got it.
- **Causes.** A member that had given an ID up said in searches that it had trimmed it, and settings give up what is trimmed. And a returning holder names only its heads, so it hid the message once it had fetched the answer.
- **Fix.** An ID that only the app has given up has a stance of its own, which counts once all neighbours take it. A member asks each new neighbour for the last eight such IDs, and asks all of them at doubling pauses after a give-up.
- **Tried.** Asking only new neighbours still failed 2 of 30 runs: the holder linked to one old neighbour, which then had the message. With the repeated question 60 of 60 runs passed, 20 at a time.
- **Tests.** `TestOneAppsGivingUpIsNoConsentForAnother`, `TestNewNeighbourIsAskedForWhatTheAppHasGivenUp`, `TestNeighbourThatGetsWhatTheAppHasGivenUpIsAskedAgain`.
- **Cost.** Up to eight small frames for each new link, while such an ID is lacking. A newcomer beside a member that still waits needs its own `GiveUp`.
