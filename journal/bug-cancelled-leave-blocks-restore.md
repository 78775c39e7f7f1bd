# A restore waits for its own original after a leave that was called off (open)

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** Some member was once restored. Another is backed up, leaves while offline, joins again before that has ended, and is later restored at a new address. All others are online, and 90 s later its sends are still refused. 366cc61 fails even with no earlier restore.
- **Cause,** from the code. `Succeed` is in doubt if any name of another origin was ever replaced, and then replaces only an entry whose turn is 0. Calling off a leave raises the turn.
- **State.** No fix has been tried.
- **Test.** The case `cancelled_leave_blocks_restore`, which is expected to fail. Its control passes.
