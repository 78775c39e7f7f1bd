# A visitor said that it was synced while it lacked kept messages

- **Found by** a model acting as tester, in one recorded run on real nodes. Another then scripted ways in which it can happen. Which of them that run met is not known.
- **How it showed** (simulated). `Status.Synced` stayed true for 21 s while a download stalled, and for 18 s while the one keeper that the phone watched was cut off from all others.
- **Cause.** An unanswered watch passed for no news. Its answer can be long, and counted only once it was whole. A keeper that was cut off did not answer at all.
- **Fix.** A part of an answer starts the 3 s. Progress goes by the keeper's head, since the phone's own sends raise its height. A keeper that has heard no sibling for 4 s ends its watches, and every version of a phone then looks again.
- **Tests.** `TestAClientWhoseDownloadStallsIsNotSynced` and `TestAClientThatWatchesACutOffKeeperIsNotSynced`, seen to fail before.
- **Cost.** A keeper looks at each watched channel once a second. With two keepers down, visitors stop relying on the third.
- **What is left.** It took up to 5 s, where 3 are promised, until [a second keeper was asked](silent-watch-passes-for-no-news.md).
