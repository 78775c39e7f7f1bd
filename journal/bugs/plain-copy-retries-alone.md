# A plain copy that was put back posted a retry twice before it had met a holder

- **Found by** models acting as testers, also through the chat page.
- **How it showed.** A stopped node's folder was put back while no holder of its later message was in reach. The retry was taken as new: `cases/retries/plain_copy_posts_once.py` (real).
- **Cause.** Such a copy is, byte for byte, the folder of a node that was switched off, and that node must take a new key offline.
- **Fix.** The settings hold the time of birth of the file `key`, which no copy can keep. If that differs, a send under an unknown key is `ErrBusy` until the member has compared with its neighbours, or the app calls `GiveUp`.
  A folder that knows no other member refuses nothing.
- **Tests.** `TestPlainCopyTakesNoUnknownKeyUntilItHasCompared` and `TestOnlyACopyOfAFolderHoldsBackNewKeys` fail without it. The case passes (real).
- **A fault of that fix,** found by a model acting as tester: no comparison ends while a message is missing, so a moved folder refused keys until `GiveUp`. The report of the missing message now ends the wait,
  but for the keys of the node's own parked messages. At first any such message kept all keys refused, and so did a second device's.
  `TestMovedFolderThatMissesAMessageTakesKeys`, `TestCopyThatMissesAMessageRefusesOnlyTheKeysThatWaitBehindIt`, and the case `devices/moved_folder_takes_key_with_missing_message`.
- **And of that one,** found the same way: the report can come while a thin line still brings the first try, and a retry posted twice. The wait now goes on until no history is queued or has come for 5 s.
  `TestCopyThatMissesAMessageRefusesKeysWhileItStillFetches` fails without that; case `retries/slow_copy_posts_once`.
- **Cost.** A folder that is moved to another volume, or whose `key` is repaired, takes no new key offline until it has had a neighbour once. A folder of an earlier version writes its settings once more.

| Rejected | Why |
| --- | --- |
| The inode's number, which is why this was first thought impossible | FAT draws it anew, and a copy may get the number of the file that it replaces |
| The time of the last change of status | `chown -R`, which containers run at each start, would pass for a copy |
| A whole recovery, as for a backup | A folder that was only moved would refuse all sends until every member had been online |
| [Readers drop the second message](../recognising-a-repeat.md) | It loses messages |

## What was left

Readers have since come to recognise a retry, so none of these posts twice. The wait stays for order, and [dates another file](../recovery-machine.md#the-wait-of-a-plain-copy).

- A snapshot of the disk keeps the time of birth, and so does copying into the old files. Nothing then tells the copy from a node that was off: `cases/retries/snapshot_posts_once.py` (real).
- An old folder that is used again, after the node has run in a copy of it, has its own time of birth. A copy from an earlier version has stored none.
- While a message is missing, the copy sees only what it has room to park. A first try beyond that was not tested.
- Only Linux is asked, and not Android. Some file systems keep no such time.
- The copy compares with its neighbours only, so a holder that is off while they lack the message is missed.
- A running node's folder is copied during a `Send`, a power loss undoes that send, and the retry succeeds. Put back, the copy publishes the first try: `TestCopyTakenDuringASendThatAPowerLossUndid` (simulated).

A copy made by `Backup` has none of these.
