# A read or an append that hung stopped the whole node

- **Found by** a model reading the code. `cases/bugs/hung_write_stops_node.py` shows it on real nodes for one file, and `frozen_volume_stops_node.py` for a volume under `fsfreeze`.
- **How it showed.** One write to one channel's log was held up. After 15 s the node answered neither a status nor a page of another channel. No answer was wrong.
- **Cause.** Only syncs run [away from the node's mutex](syncs-off-the-mutex.md). Reads, appends and renames run under it.
- **Fix.** A layer on the disk, `disk/patient`, gives up an open, a read or an append after 10 s. To the store that is a call that failed with no effect, which it already handles.
  A late read goes to a buffer of its own. A late append is cut off again, and until then every write is refused before it begins. `Close` waits for it, so no other node can have the folder meanwhile.
- **Tests.** `TestWriteThatHangsFailsItsSendAndLeavesNoTrace` fails without the layer, which has two tests of its own. Both cases pass (real).
- **Cost.** A goroutine and a copy for each read and append. A send fails on a disk that takes over 10 s for a write, where it used to wait. While an append hangs, all channels' writes fail, and while reads of two files do, all their reads.
- **What is left.** The node is still silent for those 10 s. If the first call to hang is a rename, a removal, the making or cutting of a file or an overwrite, under the mutex, it is silent until that ends.
  A bad sector whose reads take over 10 s is never taken for damage, so it stays a fault until a neighbour has mended it.

| Not built | Why |
| --- | --- |
| Give up every kind of call | A rename that lands after its failure was reported would leave the store appending to the wrong file. It cannot be undone. |
| Let each lookup wait with the mutex free | The protocol looks IDs up in the middle of a step |
| Answer only the status without the mutex | The other channels would still be unreadable |
