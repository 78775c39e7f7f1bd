# An append that hung stopped the whole node

- **Found by** a model reading the code. On real nodes, `cases/disk_slow/node_answers_while_write_hangs.py` shows it for one file, `disk_slow/node_answers_on_frozen_volume.py` for a volume under `fsfreeze`, and `disk_slow/node_answers_while_read_hangs.py` for a read.
- **How it showed.** One write to one channel's log was held up. After 15 s the node answered neither a status nor a page of another channel. No answer was wrong.
- **Cause.** Only syncs run [away from the node's mutex](../syncs-off-the-mutex.md). Reads, appends and renames run under it.
- **Fix.** A layer on the disk, `disk/patient`, gives up an append after 10 s. To the store that is a write that failed with no effect, which it already handles.
  A late append is cut off again, and until then every write is refused before it begins. `Close` waits for it, so no other node can have the folder meanwhile.
- **Tests.** `TestWriteThatHangsFailsItsSendAndLeavesNoTrace` fails without the layer, which has a test of its own. The first two cases pass (real).
- **Cost.** A goroutine for each append. A send fails on a disk that takes over 10 s for a write, where it used to wait. While an append hangs, all channels' writes fail.
- **What is left.** The node is silent for those 10 s. Other calls that hang stall it to their end, but [the status then says so, and an app's page stalls only its reader](../stalled-node.md).

| Tried or thought through | Result |
| --- | --- |
| Give up reads and opens too | Built, and undone. A slow read is commoner than a hung one, and as an error it [did harm in four places](slow-sector-stalls-others.md). Each would have needed a rule of its own. |
| Give up every kind of write | A rename that lands after its failure was reported would leave the store appending to the wrong file. It cannot be undone. |
| Let each lookup wait with the mutex free | The protocol looks IDs up in the middle of a step |
