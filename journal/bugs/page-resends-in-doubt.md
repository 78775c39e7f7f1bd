# The page posted a message twice after its node came back from a snapshot

- **Found by** a model reading the manual, which admitted it.
- **How it showed.** The node sends a message and dies before it answers. It comes back from a disk snapshot while the other members are off. After 5 s the page offered the message again, to a node that knew no such key.
- **Cause.** The page took "no member in reach" for "no member has it". It did the same if a message was missing.
- **Fix.** The page offers a message in doubt again only after a sync has succeeded, or if the user presses **Send anyway**. That took out a rule, which told the reasons for a failed sync apart.
- **Wrong guess.** We had written that the only cure is to refuse all sends offline. That holds for the node, which cannot know that a send is a retry. The page knows, so only that message waits.
- **Tests.** `TestMessageInDoubtWaitsForAMember` and `TestMessageInDoubtIsSentIfTheUserSaysSo`, in a browser beside real nodes. Both failed without the fix.
- **Cost.** If a node restarts after a send that it did not save, and nobody is in reach, that message and later ones stay in the browser until a member comes or the user presses the button.
- **Replaced.** Since readers recognise a retry, the page [offers the message again at once](../repeats-in-apps.md). The wait, the button and those two tests are gone. `TestRetryToASnapshotIsSentAtOnceAndShownOnce` has the same setting.
