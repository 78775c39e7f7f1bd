# A restore waited for its own original after a leave that was called off

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** Some member was once restored. Another is backed up, leaves while offline, joins again before that has ended, and is later restored at a new address. All others are online, and 90 s later its sends are still refused. 366cc61 fails even with no earlier restore.
- **Cause.** An original that has raised its turn may have outlived another copy of the backup, so it is not replaced while such a copy may be on the roll. Any replaced name passed for one, and those stay for good. Calling off a leave raises the turn.
- **Fix.** A name can be such a copy only if it has the member's key, which its ID shows, and the backup did not have it as replaced already.
- **Rejected.** Raising the turn by another step for a leave that is called off. That would overrule a mark which the member has not heard of, and hide that it has outlived a copy.
- **Tests.** `TestBackupReplacesAnOriginalThatCalledOffALeaveWhoeverWasRestoredBefore` fails without it. The case `restores/ends_after_cancelled_leave` passes (real).
- **Cost.** One flag on a name in the settings.
- **Left.** The wait stays if a device with the same key was replaced after the backup.
