# One channel's slow read held up the others

- **Found by** a model acting as tester, on real nodes, in two fresh fixes: [giving up calls that hang](hung-write-stops-node.md) and [opening channels again](read-only-start-sets-aside.md). No release had it.

| How it showed | Cause | Case |
| --- | --- | --- |
| Sound channels were set aside for good | A read that was given up after 10 s refused all others, and each round began with the bad channel | `disk_slow/slow_sector_spares_sound_channel` |
| A start that read the neighbours slowly had none | The slow read had become an error | `disk_slow/slow_start_keeps_neighbours` |
| A backup failed, and other channels' pages with it | The same | `backups/outlasts_slow_read` |
| A start that had cut a log failed, and [forgot the cut](start-forgets-a-cut.md) | The same | `order/question_precedes_answer_after_failed_open` |
| Sends stalled for 7 s again and again | Each try to open the bad channel was part of a commit | `disk_slow/reopening_delays_no_other_channel` |

- **Fix.** No read is given up any more. A try to open a channel runs by itself, and `Join`, `Discard` and backups take turns with it.
- **A first try** refused only the late file's reads, and waited for all during a start. That left the backup.
- **Test.** `TestSlowBadSectorOfOneChannelHoldsUpNoOther`, which fails without the fixes. The cases pass (real).
- **Cost.** A read that hangs stops the node, as it always has.
