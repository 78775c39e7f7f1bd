# A phone that woke for 6 s at a time never had a message confirmed

- **Found by** a model acting as tester, at c127f9f.
- **How it showed** (real). After 12 wakes the message was still saved, though a neighbour had it throughout. A third member was dead.
- **Cause.** The wait of 10 s for further members began again with each link.
- **Fix.** The time for which a neighbour has held a message adds up over links. It now takes two wakes (real).
- **Tests.** `TestShortWakesAddUpToAConfirmation`, seen to fail before; case `short_wakes/short_wakes_confirm`.
- **Cost.** None. The sum is not stored, so a process must live for 10 s of links.
