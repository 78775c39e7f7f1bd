# How does history expire when freeing the reserve gives no room?

- **Found by** a model acting as tester (`cases/disk_full/messages_expire_when_root_fills_disk.py`). A program of root's filled an ext4 volume. After 83 s and a restart, all 100 messages had outlived a limit of 20 s.
- **Cause.** A trim writes an index, a manifest, the IDs and the floor before it deletes, and [the reserve](bugs/full-disk-never-expires.md) was to pay for those. But ext4 gives freed blocks to root's share first.
  The node can then only overwrite, rename, shorten and delete.

| Option | Verdict |
| --- | --- |
| A floor file that is made beforehand, and overwritten in place | Our first plan. It has no room for the IDs, so the member could no longer tell a trimmed cite from a lost one. The cut grows with the authors, so it would sometimes have to cover all chains, and skip a stranded message. It does nothing for the last segments, which have no index, or for a disk that is full already. |
| Keep a segment's index as its list of IDs | The last segments have none |
| A pool of blank files that take the new files' names | A trim uses six and frees three, of other sizes |
| A small file system inside the reserve | Deleting that file would lose the floor |
| **Write the record over the segment's own log** | Chosen. A record takes over 150 bytes, and its ID, post and chain under 80. Nothing is made beforehand, and no ID is lost, up to the last 9,216. |

Only the chosen one was built. The file that stays is a **stub**. The next ordinary trim takes the stubs into the usual files, so there is no separate step of repair.

**The price.** The record overwrites what it describes. The file is renamed first, so a kill at any point loses nothing. But a power loss that tears that one write damages the segment, and one without an index then cuts the log.
We found no way round that which needs no room. The store also drops the segment one commit before the stub is written, so that no reader meets it half overwritten. A crash there brings the entries back until the next trim.

**The outbox needed the same.** A member's own texts leave its files by a rewrite. If that finds the disk full, each such frame is now overwritten by one of equal length with only the ID and the key.
A crash at each step showed three holes in our first version: text in a torn tail of the spare, in the second copy of an entry, and in a packed copy whose confirmation no longer matched an entry.

## Results

| Run | Result |
| --- | --- |
| The case (real) | Passes twice. In one run all 100 were gone 23 s after the last, with a limit of 20 s. |
| The same with own keyed messages and two kills (real, once) | No text in any file. With room again the member caught up with no gap, knew its keys, and the stubs went. |
| `TestTrimmingInPlaceAgainstTwin`, 1,500 seeds (simulated disk) | All pass |
| The case with `snapshot`, on btrfs (real, once) | Fails as before: 100 of 100 are kept |

The last is a limit. There even an overwrite needs room, so nothing can be recorded, and deleting without a record could deliver a message twice. The snapshot holds the text anyway.
A commit first writes the same bytes back, so on such a volume the log stays whole.

## Beside it

The reserve drew the same noise for each step, so btrfs with compression kept 2.0 MB for 3.7 (real, before the fix). The noise is now seeded by its offset. A test shows that no block repeats; we did not measure btrfs again.
A start on a read-only volume had nothing to write, and so reported nothing. It now asks the folder. Windows has an error of its own for such a volume, which we did not run.

A model acting as tester then cut the power inside a trim and started the node on a read-only volume. The start had a file to rename or remove, failed, and set the channel aside (`disk_full/read_only_start_reads_after_cut_trim`).
That was the third such place, after leftovers and marks, so we fixed the kind. A start on such a volume runs on `disk/deferred`, which keeps renames and removals in memory and makes them before the first write.
