# Leaving left an empty folder that names the channel

- **Found by** a model that ran the case `connectivity/introducers_name_is_looked_up_after_leave`, which no longer reached its setting after 6324086.
- **How it showed.** A member that had never sent left a channel, and `log/ID` stayed, empty (real).
- **Cause.** Leaving now deletes in two steps. The first had emptied the folder, and the second took an empty folder for an absent one.
- **Fix.** Whichever step removes the last file removes the folder.
- **Tests.** `TestStoreThatNeverSentLeavesNoFolder` fails without the fix. The case passes again (real).
- **Cost.** None.
