# A node whose syncs hung said that it was synced and healthy

**Found by** a model acting as tester, on real nodes: `cases/status/hanging_disk_is_shown.py`.

**How it showed.** With `fsync` held up, the log had 3 of 8 messages after 30 s. The status said `synced`, with no disk error, and `/healthz` gave 200.

**Cause.** Only a sync that failed was a fault. Nothing timed one that did not return.

**Fix.** A commit that has run for 10 s is a disk error of every channel, until it ends (`internal/proto/engine/hang.go`).

**Test.** `TestHungSyncIsADiskFault` failed before the fix. The case passes.

**Cost.** A disk that is merely that slow shows the error too.

**Not covered.** Reads and appends run between packets. If one of those hangs, the node [stalls, and its status says so](../stalled-node.md).
