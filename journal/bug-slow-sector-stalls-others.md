# One channel's slow bad sector held up the others

- **Found by** a model acting as tester, on real nodes, in two fresh fixes: [giving up calls that hang](bug-hung-write-stops-node.md) and [opening channels again](bug-read-only-start-sets-aside.md). No release had it.

| How it showed | Cause | Fix | Case |
| --- | --- | --- | --- |
| Sound channels were set aside for good | One late read refused the reads of all files, and each round began with the bad one | It refuses only its own file, until a second file is late | `slow_sector_shuts_sound_channel` |
| Their sends stalled for 7 s again and again | Each try was part of a commit | It runs by itself. `Join`, `Discard` and backups take turns with it. | `reopening_stalls_other_channels` |
| A start that read the neighbours slowly had none | The slow read had become an error | A start waits for every call, as it used to | `slow_start_forgets_neighbours` |

- **Test.** `TestSlowBadSectorOfOneChannelHoldsUpNoOther`, which fails without the fixes. The three cases pass (real).
- **Cost.** A volume whose reads all hang silences the node for 10 s twice.
- **What is left.** A file of neighbours that cannot be read still counts as none, since the invite and the roll lead to the members too.
