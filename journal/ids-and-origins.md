# What a restored or copied folder is on the roll

Origins are gone: see [the last section](#devices-took-the-place-of-origins). The rest is why they were tried.

## The problem

Three fixes in a row each added a rule, and each caused a bug. A member's ID was made from its mark, so every recovery changed it, and nothing related one ID of a device to the next.
Taking any member with the own key for an earlier self let a retry post twice, since a second device looks the same.

## The design

1. **An ID stands for one disk.** Damage leaves it alone. A backup takes another before its first link, and a plain copy once it knows itself for one. Two copies that run together under one ID find that out from the introducer or by linking, and one takes another for good.
2. **An origin stands for that disk through its rejoins.** It is the first ID that the disk had in the channel. A copy takes its own, and remembers that of its source. A member gives its origin in its greeting, and rolls pass it on.
3. **To put a backup back is to say that the folder which it was made of is gone.** While it recovers, it marks every name of that origin as replaced, and no other. The others learn that with its roll.
4. **That is a claim and no proof.** A member that still runs overrules it, and a neighbour asks it to. A leaver waits for a replaced name like any other.
5. **A copy and its source that link are two devices.** Each may then be the only holder of the other's messages, so the copy ends its claim.

| State | What happens |
| --- | --- |
| A restore, however many IDs the original has had since the backup | All are replaced by rule 3 |
| Another copy of the same backup | It may be a second device, so it is waited for, unless its address is taken |
| A second device with the same key | Another origin, so it is waited for |
| A copy that ran beside its original, and was switched off without leaving | A member that has vanished. Recoveries wait for it until `GiveUp`. |
| The old machine is started again, and leaves | It speaks for its own ID only |
| Power loss or damage | A new mark, and the same ID |
| Leave and join again | A new ID with the same origin |
| A folder of formats 2 to 4 | Its origin is worked out from its first mark |
| A folder of format 1 | All had one mark, so its origin comes from its salt. It changes its ID once. |
| A neighbour of 366cc61 | It is sent no origins and passes none on. The first ID and the backup's own are still replaced, and any other is waited for. |
| A backup from before the join | It joins as a new device. Its later self is a member that has vanished. |

## Why the last leaver still waits after a restore

Take two histories. In one, a phone dies and its backup is restored. In the other, the phone is only off, and the backup is tried on a second machine.
The restored member and all the others then leave. Every file and packet is the same in both, so the last leaver does the same in both. In the second it has the only copy of confirmed messages that the phone is owed.
So it must keep them in both, as it does for any member that has vanished. `Discard` deletes them.

A recovery faces the same two histories and does not wait, because otherwise no restore would ever end. A deletion cannot be taken back, and waiting for it costs only disk.

## What lost

| Option | Why not |
| --- | --- |
| One origin for all copies of a folder, until two of them link | It was built first. [A restore replaced a second device](bugs/restore-replaces-second-device.md), and a retry posted twice. |
| One ID for all copies, with a generation in the turn | The mesh and the introducer tell members apart by ID, and older members would read the turn wrongly |
| IDs from a short secret sequence, so that nothing new is sent | With 16 bits, a second device would fall into it once in a few thousand times |
| The copy that ran last stands for the device | The old machine, started only to leave, would speak for the new one |
| A recovery that only refetches keeps its mark | It cannot prove that no later message of its chain exists. Only the ID had to stay. |

## What it costs

- Two bytes in the greeting of a member that is not its own origin, and 9 for each such name in a roll.
- Each restore leaves a replaced name. When the roll is full, the oldest of those make room, so they never make a crowd. Dead copies of one backup at different addresses do count towards one.
- Two origins of one key are the same once in 65,535 times, as their first IDs are.

## Tests

`lab/sim/succession_test.go` and `seconddevice_test.go`. The cases `leaving/history_outlasts_change_of_device`, `devices/restore_waits_for_second_device` and `devices/restored_folder_ignores_twins_key` guard against the fixes that were undone.

## Devices took the place of origins

Origins guessed which copy was a second device, because a wrong guess posted a retry twice. Each cautious guess left a dead name that every later recovery waited for.
Now readers recognise a retry, and the app declares a second device. So an ID is made from the key, the device and a number, and a member knows the names of its own device without any word from others.

1. **While it recovers, a folder that was put back replaces every absent name of its device.** That alone cures [two restores of one backup](bugs/restored-twice-leaves-ghost.md).
2. **Any member replaces such a name once, when it first hears of it in a roll.** That cures [a copy from before the join](bugs/backup-before-join-leaves-ghost.md).

| Option for the second | Verdict |
| --- | --- |
| A join after a restore waits for its neighbours' rolls, and then applies the first rule | Built first, and the case passed (real). It misses a join with nobody in reach, a join after a day, and a plain copy. |
| Replace absent names of the device at every exchange of rolls | Not built. Two copies that run and have no link to each other would overrule each other for ever. |

A membership from before format 5 has no device in its ID, so all its folders with one key look like one device. It keeps to the first rule.
The price is that a copy which serves as a second device without `NewDevice` is not waited for while it is off, until it has overruled that.
