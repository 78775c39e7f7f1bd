# What the app is told is on record first

Three bugs had one cause. The app was told something, and the only record of that was not yet synced. After a power loss, a start could not tell it from something that had never happened.

| The app had | Its record | Bug |
| --- | --- | --- |
| Read a message | `ID.heads` | [An answer passed its question](bugs/offline-answer-passes-lost-question.md) |
| Been told that a message is saved | `ID.sent` | [Losses were counted short](bugs/lost-count-too-low.md) |
| Been told that it is confirmed | A frame in the outbox | [It read as saved again](bugs/confirmed-reads-as-saved.md) |

Now a commit syncs its data, then both notes side by side, and only then lets anything out. A confirmation is told after the next commit.

**What it cures besides.** A bad record that the synced heads do not reach was never read. So a plain power loss that garbles the end of the log no longer starts a recovery, which refused sends for up to 5 s and blamed the disk.
The new timings drew such a tail in `TestBusyChannelKeepsItsPromisesWithNoCarriers`, which is how we noticed. A last byte marks a note as synced. An older release's has none, and one that cannot be written is removed, so both keep the old rule.

**Cost.** A commit takes two syncs in turn in place of one, and a confirmation in a quiet channel takes a commit of its own. A join writes two more files. Simulated once, with seed 311, at ccc9f58 and with the change:

| Scenario | Wait p50, ms | Wait p99 | Confirmed p99 |
| --- | --- | --- | --- |
| `pair` | 75 → 88 | 101 → 115 | 161 → 198 |
| `fifty` | 173 → 215 | 253 → 272 | 686 → 721 |
| `slow-disk`, syncs of 120 ms | 752 → 1,503 | 1,073 → 1,995 | 1,409 → 2,884 |

| Thought through, and not built | Why not |
| --- | --- |
| Sync the notes beside the data | After any power loss in a commit, a note could name what was never stored. The member would wait for that, perhaps until `GiveUp`. |
| Sync them just after telling the app | It only narrows the gap |
| Sync them beside the next commit, and hold back only the app | It would win most of `slow-disk` back. But the log would have two ends, and every read, state and `Sync` would have to know which. |

**Two things went wrong on the way.** The second file of the heads was first made by the first commit, and took the last free block in the set-up of `disk_full/create_makes_one_channel_for_a_key`. A join makes both now.
And retention could trim a message between its receipts and the telling, so that it went from saved to unknown (seed 807). What it cites is now held until then, and so the message too, unless all that had gone before.

**A regression.** Each channel's notes were first synced right after its own data. A model acting as tester put a node in 60 channels on a disk with syncs of 100 ms (`cases/status/many_channels_are_no_disk_fault.py`).
A commit then passed 10 s, and the disk was reported as hung. Now the notes of all channels are synced together at its end. `TestNotesOfManyChannelsAreSyncedSideBySide` fails without that.
