# Members kept the introducers of a void record

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** A moderator that was demoted in a partition replaced the introducers, and its side kept them (real).
- **Cause.** With no Move standing, nothing said what to go back to.
- **Fix.** The settings keep the list from before the first Move. A node that took that Move with an earlier build has no such list.
- **Tests.** `TestAVoidMoveIsUndone`; case `moderation/void_change_of_introducers_is_undone`.
- **Cost.** A field in the settings.
