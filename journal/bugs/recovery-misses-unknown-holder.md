# A restored node cannot wait for a holder that nobody can name

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** A member joins after a backup, becomes the only holder of a message, and is switched off. The backup is restored, hears from every member that it knows, and after 40 s takes the retry for a new message.
- **The part that is fixed.** The members that the backup knew could be online all along and still never hear of the newcomer, as when phones reach only a server. A folder that has been backed up now tells each member of every newcomer, at once or at their next link.
  `TestBackupHearsOfAHolderThatOnlyItsOriginalMet` and the case `retries/restore_finds_only_holder_in_star` fail without that. It costs a roll for each member and newcomer, and members that know more others wait for those too.
- **What is left.** No member that the backup can reach had a link to the original between the newcomer's joining and the original's end. Case `restores/posts_once_despite_unknown_holder`.
- **Since then** readers recognise the retry, so it is one post. Only the order of a new message is left, and [that is reported](../order-after-a-restore.md).

## Why no wait can cure it

Take a second history in which nobody joined and nothing was sent. The backup, the other members' disks and every packet are the same in both until the holder returns, which may be after any time.
So the restored node does the same in both. In the second it must take the send, or no restore would ever end without `GiveUp`. That leaves three ways out, and each breaks another promise.

| Way out | What it breaks |
| --- | --- |
| The original gives a newcomer nothing until an older member has heard of it | A member that was backed up while alone could never be heard again, and one whose others are off could not be heard meanwhile |
| The retry has the first message's ID | An ID covers what the message follows. The two folders have read different messages, so one of the two would be out of causal order. |
| Readers drop the second of two messages under one key | [It was tried](../recognising-a-repeat.md). The app is given an ID that is in no log. Readers also see only four bytes of a stamp, so they would drop other sends that happen to share them. |

An introducer could remember the name, but it stores nothing, and a channel need not have one. An always-on member that the backup knows closes the gap.
