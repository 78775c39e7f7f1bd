# Where is it decided whether a member may send?

## The problem

Eight files of the engine, 1,175 lines, shared all the state of `Channel`. Ten files compared the cause of a recovery, which was one of six English sentences that were also stored.
No rule could be tested without a whole simulated channel, and each fix had put its condition wherever the data was at hand.

## The design

`internal/proto/member/recovery` has one `Machine` for each channel. Its inputs are calls: `Examine` with the `Evidence` of the files, `FoundOwn`, `Review`, `GiveUp`, `Wrote` and `Returned`.
Its answer is `Refuses`. It knows members only by their IDs, so a script stands in for the mesh, the roll, the syncer and the store.

`folder.Cause` is a short name. Reading accepts the sentences of formats 3 and 4, and the next write replaces them. The status still shows the same sentences.

| Option | Verdict |
| --- | --- |
| A struct with a view of the channel, passed to each call | Not built. A review changes the roll and then reads it, so the view would be stale within one call. |
| Interfaces that the roll, the mesh and the syncer satisfy as they are | Not built. It saves about 50 lines of glue, but a script cannot give a `mesh.Peer` an ID. |
| A copy of the stored state inside the machine | Not built. Joins, upgrades and backups also write those fields, so there would be two truths. The machine has a pointer to the membership. |
| Move orphans and the heads of a leaver too | They walk the store and the outbox, and decide nothing about sending. They stay. |

## What it gave

- **The same behaviour.** With the two additions below switched off, 398 of 400 drawn seeds gave the same trace before and after (simulated). Seeds 199 and 253 pass, but differ in timing, and were not traced.
  The commit's message says 400, which is wrong: eight other differences were only the order of error texts, and these two were taken for the same.
- **Tests in milliseconds.** The scripts cover 88% of the package in 0.02 s, with waits of an hour.
- **No fewer lines.** The package has about 890, of which 90 are the additions: the wait of a plain copy, and [overtaken messages](order-after-a-restore.md). The engine keeps about 760, of which 260 are orphans and leaving.
  The guess had been 800 in all. The interface and its glue cost about 330 lines, and no rule turned out to be needless.

## The wait of a plain copy

It was first there for keys, and [marking repeats](recognising-a-repeat.md) made that needless. But without it a copy writes "cancel that" before its forgotten "pay 5":
`TestPlainCopyWritesAfterAMessageThatOnlyAnAbsentMemberHolds` fails (simulated). So it came back, without its search of parked messages for a key.

| File to date | Verdict |
| --- | --- |
| `key` | Users link it to a store of secrets, and make the link anew at each boot. That passed for a copy: `devices/relinked_key_file_is_no_copy` (real). |
| `lock` | Start scripts delete lock files |
| `line` | It is written anew at each restore and repair |
| A folder | Unpacking an archive over a folder makes new files, and keeps the folders |
| `birth`, made once | Chosen. At first it was empty, and the case that flips a bit in each file stopped at it, so it holds a line that says what it is for. It costs one `statx` for each channel at a start. A call that fails means unknown, and changes nothing. |

A send with no key does not wait, as before. To hold it back would protect its order too, but an app that was told so could no longer write offline after a move to another volume.
What it overtakes is reported. A copy of a folder of format 4 has no date yet, and is not noticed at its first start.

## The evidence that starts a recovery

| The node learns that | From | It knows its last message |
| --- | --- | --- |
| It was restored from `Backup` | The settings | No |
| It is an older copy of its folder | A message with its key and mark that it does not have | No |
| It has joined again | `HASH.former` | Yes, unless that file is from a backup or the channel was set aside |
| It was restored in the last day, and an invite that names members brings it into a new channel | `line` | It compares with its neighbours only, or waits 5 s if it has none |
| The outbox is gone or has lost entries | The outbox's files, `ID.sent` and the settings | If `ID.sent` can be read |
| The log has lost its end | The log's header, the outbox and `ID.sent` | If `ID.sent` can be read |
| The log lacks something that the app may have read | `ID.heads`, or a cut that took only others' messages | Yes, unless neither copy of `ID.heads` can be read |

A start notes a cut in the settings before it makes it, so a crash does not hide the loss.

## The former heads of a member that joins again

| If a former head | Then |
| --- | --- |
| Had expired here | It is cited once a neighbour recalls it, and dropped if it is missing |
| Lies before a start from now | It is fetched and cited, and the app does not get it |
| Has been trimmed by the others, or this member or a neighbour was the last to leave | It is dropped after a search, which takes a neighbour |
| Is held by no member in reach | It is missing, until `GiveUp`. That reports no gap and marks nothing late. |
| Was unconfirmed at a `Discard` | The member compares with its neighbours, or waits 5 s if it has none |

If a head is dropped without `GiveUp` while the member or a neighbour knows of an absent member, it waits for all members, as a backup does.
That includes those that stayed when it left, and leavers that still had unconfirmed messages then, unless a roll says that they have gone, or names 24 leavers and so has no room to.
