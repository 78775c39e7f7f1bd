# A read or an append that hangs stops the whole node (open)

- **Found by** a model reading the code. `cases/bugs/hung_write_stops_node.py` shows it on real nodes, for an append.
- **How it shows.** One write to one channel's log is held up. After 15 s the node answers neither a status nor a page of another channel. A health check sees a timeout, and no answer is wrong.
- **Cause.** Only syncs run [away from the node's mutex](syncs-off-the-mutex.md). Reads, appends and renames run under it.
- **Not tried.** The protocol looks IDs up in the middle of a step, so each lookup would have to be able to wait.
