# A phone that caught up from its keepers looked offline

- **Found by** a model acting as an app's developer, at aa13b6f9.
- **How it showed** (real). For 20 s a phone received 6,000 messages a second, while `CatchingUp` and `Synced` were false, `Behind` was 0 and `Neighbours` was empty. The manual said to show that as "Offline".
- **Cause.** The status took "who is there" and "how far are they" only from links, and a visit has none.
- **Fix.** The visitor notes which keepers answer and which heads they have named, whatever then fetches the messages. `CatchingUp` and `Behind` use those heads, and the new `Online` says whether anybody answers.
- **A choice.** `Online` alone would have left wrong every app that follows the old manual, whose test is "no neighbours and not synced". So in just that state `Neighbours` lists the keepers that answer, with `Linked` false.
  Listing them always would be simpler to explain, but would change what every idle visitor reports.
- **Test.** Seen to fail before: `cases/status/catching_up_is_shown.py`. `TestTheStatusOfAClientSaysWhoAnswersAndHowFarBehindItIs` also has the events, and going offline.
