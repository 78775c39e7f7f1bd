# An idle keeper did not know that its disk had failed, so a change of the fleet went ahead

- **Found by** a model acting as tester, after [the check of disks before a change](change-of-list-beside-a-failed-disk.md).
- **How it showed** (real). One keeper's volume turned read-only while no message came. `skein fleet add` went ahead, that keeper could not store the list, and half the channels stopped.
- **Cause.** A keeper learns of such a fault only by writing.
- **Fix.** It writes its record when the operator asks for its status, at most every 3 s, and says that it is doing so. A change waits for the result.
- **Tests.** `TestAnIdleKeeperTriesItsDiskWhenTheOperatorAsks` shows the write. `fleet_operations/change_beside_unnoticed_disk_fault_stops_no_channel` passes (real).
- **Cost.** A change begins a quarter of a second later. A disk that fails between that check and the list's arrival still stops the seats that move, until it is repaired.
