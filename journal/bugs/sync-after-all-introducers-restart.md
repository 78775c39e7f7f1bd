# A `Sync` can miss a confirmed message after all introducers have restarted (open)

- **Found by** the model that built [the notices](../notices.md).
- **How it shows.** An always-on member is cut off for a moment, while phones confirm a message and go to sleep. All introducers restart. From 40 s later a waking phone's `Sync` says `neighbours`, without that message.
- **Cause.** The only traces of the message are on the sleeping phones. Take a second run with the same restart, and with no cut and no message. The always-on member expected no packet during the cut, so it, the introducers and the waking phone
  have the same state in both runs. Any rule therefore gives the same answer in both. It can be right in the first only by withholding `neighbours` in the second, or if an introducer keeps its notices on a disk, which it does not have.
- **The attempt** withholds it: an introducer says that it is young for as long as a notice lives, which is a day. [The patch](sync-after-all-introducers-restart.patch) is one line, and the open test then passes.
  But after every restart, each waking phone's `Sync` takes 10 s and says `nobody` for a day, unless all members answer. Two stories of `TestAServerThatMissedAConfirmedMessageAssuresNobody` fail on that. It is not kept.
- **Test.** `TestASyncLongAfterTheIntroducerHasLostItsNotices`, expected to fail.
