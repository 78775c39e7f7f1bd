# A key that is retried after `GiveUp` has ended a recovery posts twice

- **Found by** a model acting as checker. `cases/retries/posts_once_after_giving_up.py` shows it on real nodes.
- **How it shows.** A node is restored while the only holder of its last message is off. The app gives the wait up, and retries that message's key. When the holder returns, the text is in the log twice.
- **Cause.** The node has no trace of the key, and the app has told it to go on.
- **Why no answer is right.** Take two channels. In one the absent member holds a message with this key, and will return. In the other the key is new, and that member is gone for good. The node sees the same in both, for as long as the member is away.
  In the second it must at some time take the send, and `GiveUp` is how the app says when. At that time it takes it in the first too.

The last of these was [built, and lost messages](../recognising-a-repeat.md).

| Way out | Why not |
| --- | --- |
| Go on refusing keyed sends after `GiveUp` | One member that never returns mutes the node for good. The chat and the page give every message a key. |
| Refuse them for some time more, or until there is a neighbour | It passes this case, and fails with a longer absence or a third member |
| Take the send, and withdraw it if the first message turns up | It is in the node's own log by then, later messages cite it, and any other neighbour has it |
| Readers drop the second message with one stamp | They see only four bytes of it, and so would drop other messages too. They would differ in which they keep, and the app would hold an ID that is in no log. |

An app that must not post twice should not call `GiveUp` while it has a send to retry.

**Fixed by [posting once](../posting-once.md).** The node does take the send, and readers mark it. The case gives two IDs, one post and one text in both logs (real).
