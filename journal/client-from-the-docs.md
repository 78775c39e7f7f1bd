# A client written from the docs alone

The API's tests were written by those who knew its code, so they could not show what the manual leaves out. Two throwaway
clients were therefore written from the README, `docs/` and `go doc` alone: one in Go, in a module of its own, and one in
Python's standard library over HTTP. They ran real nodes on loopback, at commits b61d979 to c04b41e.

## What they checked

| Step | Found |
| --- | --- |
| Create with a key, repeat it, repeat it after a restart, and with another name | The same channel, and then `ErrKeyReused` or 422 |
| Join by an invite in capitals, among other words | Joined |
| Answer a message before and after `Sync` | `ErrUnknownAnswer`, and then confirmed |
| Read all channels with stored positions: 1,500 messages across 8 kills in Go, 300 across 5 over HTTP | Each once |
| Fetch by ID, list the outbox | As documented, for saved, confirmed and unknown messages |
| Send at one node, then `Wake` and `Sync` at the other, 30 times | The message was there each time |
| Pause, restart, wake, resume | No packet while paused, and what was saved went out |
| Back up, go on, restore | The same key. The later position was stale, also once the log was whole again. |
| A budget of 4 MiB under 18 MB of messages | 3.98 MB kept, and `ErrTrimmed` with the new start |
| Return after all others have trimmed 45 messages | Missing; after `GiveUp` one gap that outlived a kill, and the other 15 delivered |
| Top authors, `/healthz`, `skein status` | As documented |

No call gave a wrong answer. Every stumble was a thing that the docs did not say, or said wrongly.

## Stumbles

| Stumble | Cause | Change |
| --- | --- | --- |
| The first command, `git submodule add`, failed | Git refuses a local path as a submodule's URL | The docs say so. The client used their other way, a checkout and `replace`, so it did not try the submodule. |
| "The zero `Position` is the start", but it gets `ErrTrimmed`, or 410, once a budget has removed anything | It is the start of all history. The sample bot would have died at each run. | The bot reads from `Start()`, and both pages say which is which |
| "Retry after `Sync`" never ends for an answer to a message that was skipped or given up, or to the zero `ID` | Such a message never comes | The advice now has an end: send without that ID |
| `Start()` was said to be above zero after `FromNow`, and was zero | True only of folders of format 1 | The comment is mended |
| After `stale_position` in the stream of all channels, "a position that works" was not named | | Post again without one |
| `sync?wait=0` fails on a node that is up to date | A sync takes a round trip | The docs point to `synced` |
| `node.Sync` succeeds when every channel is paused | It covers only those that are awake | Said |
| `Floor` was 358 in a channel that had only ever held 354 messages | It is a height | Said |
| A restored node refused the client | The token is not in the backup | Said |
| Success is 200, 201 or 204, and `messages` and `trimmed` were only in the schema | | Said |
| `Missing` was empty for 31 s, while `Sync` said that 60 messages "have yet to arrive" and `GiveUp` did nothing | A search must end first | Said |
| A sync took 3 s just after a neighbour was killed | It waits for each neighbour | Said |
| With one of three members paused, confirmation took 10 s | The author tries the absent member before it settles for fewer receipts | Said |

Ignoring a zero `ID` in `answers` would suit a draft whose "reply to" is empty. It was not done: a zero `ID` is also what
a failed parse returns, and the answer would then silently lose its order.
