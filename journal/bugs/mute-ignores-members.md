# With keepers, a mute did not ask the members that were online

- **Found by** a model acting as tester, at 00d65edb (`cases/moderation/mute_asks_reachable_holders.py`).
- **How it showed** (real). Three members that could not reach the keepers confirmed a post. A waking moderator muted its author, and the post turned void, although all three were in her reach after half a second.
- **Cause.** The keepers' `Sync` took the place of the neighbours'. It covers only what is kept.
- **Fix.** The call first waits up to 3 s until it has had a link to a member for 1.5 s, and then for what its neighbours have. That cannot be required, since all may be asleep.
- **Test.** Seen to fail before: `TestAMuteAsksMembersAsWellAsKeepers`.
- **Cost,** by the code. In a channel with keepers and no other member online, a lowering takes 3 s longer.
- **Left.** If all holders of an unkept post sleep or are cut off, it turns void (`moderation/mute_after_keeper_outage_has_one_verdict`). No node in reach knows of it, and a ban that waited for every sleeper would never be made. That is [a limit](../limits-that-were-bugs.md#two-histories-that-look-alike), and the case now checks that all members agree, that the author is told, and that a second call with `Keep` restores the post.
- **My first version** went on at the first link, whose member may be behind too (`moderation/mute_asks_every_member`, found by a model that tested it).
