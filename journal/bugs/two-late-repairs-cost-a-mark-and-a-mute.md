# Two small repairs each brought a rare fault of their own (open)

A tester, which was a model, found both. Each case passes on the commit before its repair. We kept the repairs, since the faults that they ended are more common.

| Repair | The new fault | Cause | Case |
| --- | --- | --- | --- |
| aa3d6d03, against [needless marks](../which-messages-are-late.md) | A reader with a byte limit does not mark a snapshot's forgotten message, after that device has streamed 12,000 lines. | The suspect is the chain's last dated entry, but it is given the place of the chain's last entry. Once it is trimmed and forgotten, it passes for one that the log has lost. Storing its own place should mend that. | `restores/snapshot_marks_at_a_reader_with_a_limit` |
| 3838c2f6, against [a mute that voids a post](mute-voids-what-only-sleepers-hold.md) | A mute is refused although its target has called since the outage. | The one keeper that remembers the outage was cut off during that call, and the other two have restarted since. | `moderation/mute_works_for_a_caller_that_a_fenced_keeper_missed` |

No fix was tried for either.
