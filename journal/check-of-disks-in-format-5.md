# Do old folders, the index of posts and failing disks hold in format 5?

A model that wrote none of the product's code tried them on real `skein` processes, as a user of the docs. It found five faults, which are fixed.
None lost a message. One stopped an app's reading for good while the status said "synced".

The disks were ext4 and XFS on loop devices. A power cut is the file system's shutdown call with no flush, so it drops what was not synced, and tears no sector.
The machine was crowded, so nothing here is a measure of speed. Only the five cases are committed. The scripts that drew the faults are not.

## What it found

| Fault | Cause | Found by | In a80de10 | Case |
| --- | --- | --- | --- | --- |
| After one flipped byte, reads failed for good. Nothing was missing, so `GiveUp` did nothing. | Neighbours had the bundle only abridged, and had trimmed its texts. They still counted as supplying it. | Asking what the next fault becomes under retention | No | [disk_damage/abridged_copy_is_repaired_or_reported](../cases/disk_damage/abridged_copy_is_repaired_or_reported.py) |
| Reads waited a minute after damage to several records | An abridged record's form was guessed while the record with its texts was still damaged | Flipping a bit in every text, after a carrier had gone unheard | No | [disk_damage/abridged_record_is_repaired_promptly](../cases/disk_damage/abridged_record_is_repaired_promptly.py) |
| On a frozen volume `Sleep` and `Wake` hung, and all reads with them | They wrote a hint under the node's mutex | Reading that change | No | [disk_slow/sleep_and_wake_return_on_frozen_volume](../cases/disk_slow/sleep_and_wake_return_on_frozen_volume.py) |
| An upgrade that was killed made the folder pass for a copy. Keyed sends were refused until it met a member. | `key` was replaced before the settings had dropped its time of birth | 25 kills and power cuts in a first start, with the other member off. Then 5 of 28 single ones. | No | [format4_killed_start_looks_copied](../cases/upgrade/format4_killed_start_looks_copied.py) |
| A read-only start set a channel aside | A crash in a trim left files to rename or remove | Twice in about 190 power cuts that a read-only start followed | Yes | [disk_full/read_only_start_reads_after_cut_trim](../cases/disk_full/read_only_start_reads_after_cut_trim.py) |

Each case failed before its fix and passes after it, and its control passed before the fix. The first failed in three runs of four, since the damaged bundle may be one that the others have trimmed whole.
After the last row's fix, 364 more such power cuts set nothing aside.

## What held

| Promise | Tried | Last at |
| --- | --- | --- |
| A folder opens with its log, positions, keys and outbox | Nine members of each release: plain, trimming, from now, left, rejoined, restored, a backup (from format 2 on), a plain copy, and a second device. Some releases also with kills and power cuts in the first start, a full disk or a read-only one. | a8a6a67 |
| So do gaps, departures and a chat's unsent lines | Formats 2 to 4, upgraded with a message missing or given up, or in the middle of `Leave` | 8fc1e9a |
| No new send is swallowed | A second device uses the first's old keys and texts, after one to four releases. `new-device` on 25 kinds of copy and backup. | d1cbbb8 |
| Programs of a80de10 work | Its Go examples, its inbox with its tests, its `status` and `backup`, and its page's drafts | 8fc1e9a |
| `Repeat` is exact | 3,204 entries with over 600 repeats, at members that keep all, trim or join from now, and in a backup. 12 power cuts, and nine kinds of damage to indexes, logs and the manifest. | a8a6a67 |
| It hides no text that the app could not read | The first try is damaged before it is read, and then given up or trimmed. The second comes with its text. | 8fc1e9a |
| Members that trim serve newcomers | After bundles were packed twice, also by each earlier release. No trimmed text was in a file of format 5. | a8a6a67 |
| A full, frozen or read-only disk loses nothing, and history still expires | Five runs of 4,400 to 5,000 sends, while root takes every freed block, with power cuts and backups. 30 channels at once on a full disk. | a8a6a67 |
| The loss of one file costs no message or key | Each of 33 files deleted, zeroed, halved or unreadable. Without `key`, or with `budget` zeroed, the node refuses to start and says why. | d1cbbb8 |
| Commits side by side keep what was saved, read, confirmed or receipted | 104 power cuts in 40 channels, some straight after a kill or an unsynced copy, and some with `log` on another volume | a8a6a67 |
| The last status event equals the status | 27 kinds of change, also asleep, full and frozen | a8a6a67 |
| `GiveUpAfter` fires | Across power cuts, sleeps and a full disk. The message then comes marked late. | d1cbbb8 or earlier |
| The page loses no text | An upgrade, a lost reply and an older disk, a full disk, a text that is too long, `new-device`, and a backlog of 300 | d1cbbb8 or earlier |

## What an upgrade does not mend

- A channel that was left under formats 1 to 3 has lost its keys, so a retry after joining again posts twice. a80de10 did the same with formats 2 and 3, and was not tried with format 1.
- A second device that joined in format 1 refuses a send with the first's old key and text. a80de10 posted it, if the first's was of format 4. That is one of the [stated refusals](keys-in-doubt.md#what-format-5-still-refuses).
- A backup of format 2 or 3 that had run for 2 s before `new-device` was still recovering after 200 s, in three runs of four. The docs say that it waits for its former self until `GiveUp`.
- An unpacked backup has no `lock` or `token`, so `skein node` does not start on it while the volume is full or read-only. The error says why.

## Wrong guesses

| It seemed that | But |
| --- | --- |
| An unreadable outbox fails every backup unseen | The file is written anew each time. `strace` fails reads by name, so it hit the new file too, as a bad sector would not. |
| A member with no index could not be mended from an upgraded one | The other still had damage of its own, probably in records that log nothing and that no read had met. The bundle was then reported missing. |
| The first case in the table passed | A page ends early, with status 200, before a damaged entry. A check must read to the end. |

Not tried: a phone, macOS, Windows, btrfs, torn sectors, and a real `forgotten_answer` in the page.
