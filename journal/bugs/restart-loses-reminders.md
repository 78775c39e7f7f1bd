# A quick restart lost a push's reminders

- **Found by** a model that read the documents, at bd7c819.
- **How it showed** (scripted). After the pushing keeper restarted, a phone that had not come got no reminder.
- **Cause.** Reminders live in memory, and a sibling took them over only if it noticed the absence.
- **Fix.** A keeper that hears of pushes from before its start asks the sibling who has not come for them, and stands by for those.
- **Test.** `TestRemindersOutlastQuickRestarts`, seen to fail.
- **Cost.** One call at a start for each channel with news in the last hour. The count of reminders starts again.
