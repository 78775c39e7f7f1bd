# After an upgrade from format 1, a member reported its own messages as gaps

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** Under cbd3bc4 a member with a limit sent a burst, and its app read all of it. Some messages were trimmed from its log and stayed in its outbox. After the upgrade, 83 to 272 of them were gaps.
- **Cause.** A start sends each saved message that the log lacks. A lone message of format 1 under the floor is reported, since it may be another device's with the same key. That rule took in the folder's own.
- **Fix.** Such a message is no gap if it is in this folder's outbox. It is listed in `Status.Unverified`, since format 1 left no proof that it was in the log. The author's key would not do as the test, because of those other devices.
- **Tests.** `TestSavedMessageThatFormat1TrimmedIsNoGap` fails without the fix; case `upgrade/format1_read_messages_are_no_gap`.
- **Cost.** If the floor passed a saved message before it entered its author's log, that author sees it only in `Unverified`, which keeps the latest 256. It is still sent to the others.
