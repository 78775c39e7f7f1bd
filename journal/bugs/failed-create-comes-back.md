# A create that had failed came back after a restart, and took over its key

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** On a nearly full disk a keyed create got 507, and its retry succeeded. After a restart the node was in two channels for each key (real).
- **Cause.** The first of the settings' two files had been written, and a lone one counts as a channel.
- **Fix.** A first join that fails removes its settings. If that fails too, the channel is set aside, and `CreateOnce` looks for its key among those as well.
  While a set-aside channel's settings cannot be read, a keyed create fails, since it cannot know that the key is new.
- **Not chosen:** deriving the secret from the key. A create after leaving would then reopen the old channel, with its old members.
- **Tests.** `TestCreateThatFailsAtAnyStepLeavesOneChannelForItsKey` fails each disk operation in turn. It caught the first form of the fix, which took "no such file" for a failure to remove. Case `disk_full/create_makes_one_channel_for_a_key`.
- **A slip.** The first form looked each channel up again by its ID, which a new tester timed at 106 ms under the mutex with 6,000 channels (real). It is one pass again.
- **More of the kind.** Over HTTP a limit was set by a second step, which could fail alone, and leave a channel with none (`api/failed_create_leaves_no_channel`, from a new tester). `CreateWith` makes it one step: `TestCreateWithALimitThatFailsLeavesNoChannel`.
- **Cost.** None in normal use.
