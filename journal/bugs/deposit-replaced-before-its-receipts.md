# An author that went on writing got no receipts from slow keepers

- **Found by** a tester, which was a model. It is in the seventh release too.
- **How it showed.** Each sync took 4 s at two of three keepers. Of 40 messages, one a second, 1 to 4 were called kept while the author wrote, although the keepers had stored over 30.
- **Cause.** A deposit that has waited 3 s makes way if another message now comes first. Neighbours confirmed each message, so the first one kept changing, and each deposit was dropped before its receipts came.
- **Fix.** A deposit goes on if the next message is a later one of the same author. That follows it, and so cannot be kept sooner. It still makes way once two keepers have settled it, or after three minutes.
- **What failed.** We first kept a deposit while its calls were out, and then while no keeper named a gap. Keepers answer every 2 s and fall silent now and then, so the case still failed in about a third of the runs.
- **Test.** `TestAnAuthorThatGoesOnWritingGetsReceiptsFromSlowKeepers` fails without the fix.
- **A second cause.** The case `keepers/messages_are_kept_on_two_slow_disks` still failed in about half of its runs. A trace showed one commit of seven syncs in a row: the log, its folder, both copies of the settings with their folder, and the journal.
  A keeper notes the end of its join in the settings, once for each channel. If that fell into a message's commit, the commit could not use the journal, and all channels' receipts waited for it.
- **Its fix.** A keeper writes that note as a chore, one sync beside each commit. No receipt depends on it: a keeper already gives receipts before its join ends. `TestAKeeperEndsItsJoinWithoutALongCommit` fails without that.
- **Cost.** After a crash within the next four commits, the keeper still counts as joining that channel.
- **What is left.** Other changes of a keeper's settings, such as a new pass or the end of a recovery, still take one long commit. The case has none of them.
