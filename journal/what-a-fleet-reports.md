# What proves a fleet's successes?

A model went through every command, health check and metric of keepers, by reading, and asked what proves it. A link marks what was wrong.

| Call | It says | What proves it |
| --- | --- | --- |
| `keeper init` | A key | The folder and the key file are synced, and the output was written. It had ignored a failed write of that. |
| `fleet new` | Success | The key and the list are synced. It says nothing of the keepers. |
| `fleet pass` | A pass | The signature, and the output was written, likewise. It asks no keeper, so an account's room shows only at the attach. |
| `fleet local` | A pass | All keepers have opened. An attach waits until they count. |
| `keeper run` | Its address | The socket is bound and the folder open. That is no claim to be ready. |
| Any change, before signing | It is safe | Two keepers of a shard show the present list, byte for byte. Each that gains a seat answers. Each that stays beside a moved seat is filled, and [sound](bugs/change-beside-an-unsound-keeper.md). |
| `set`, `revoke` | In effect | Two keepers of every shard have that list on disk, and so does each that answers and [can store it](bugs/failed-disk-hangs-commands.md). The third keeps nothing alone. Accounts are in no register, so a misspelt one is revoked like any other. |
| `add`, `replace`, `remove` | In effect | The same, and each new keeper has it too. No keeper that answers has a seat unfilled, [by its disk](bugs/keeper-health-is-unproved.md). |
| `drain` | In effect | The same, and the drained keeper has no channel, unless it is silent |
| `replace`, with one key | In effect | The keeper has the list at its new address, and its siblings answer it if all answer the operator |
| `accept-loss` | Success | No keeper is stuck, [waiting](bugs/accept-loss-leaves-a-wait.md) or [mending](bugs/keeper-mends-for-ever.md), and the others have missed each that is silent |
| `fleet status` | A table | Each row is that keeper's answer, or says "silent". Its exit code says only that the table was printed. |
| "Ready", `seats_ready` | It counts | It has copied what its siblings held. One has shown within 2.5 s that it is not fenced, and some keeper [has reached it](bugs/keeper-health-is-unproved.md). If it started beside a fenced one, it [can stand for that](bugs/busy-shard-never-covers.md). |
| `/healthz` | 200 | All seats are ready, the list is confirmed, the disk takes writes, the node is not stalled, and [no channel is broken](bugs/keeper-health-is-unproved.md) |
| `channels_broken` | 0 | No read has failed, and no segment was [absent or short](bugs/emptied-segment-says-ready.md) at the start. Nothing reads old history unasked, so bad bytes there are not ruled out. |
| `skein_disk_failing` | 0 | The last writes of the channels and [of the seats' record](bugs/keeper-health-is-unproved.md) have succeeded |
| `skein_keeper_list` | A number | That list is on disk, unless a start on a full disk was given it |
| `messages_total`, `pushes_total` | Counts | A commit has stored each message, and the gateway has taken each push |
