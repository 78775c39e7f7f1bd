# Faults met in operation

Runs of real `skein node` processes at ee477e0 showed faults that had nothing to do with the protocol. This is how each kind was settled.

## A log that nobody reads

The node called its `Logger` while it held its mutex. With standard error a full pipe, the next line (a join was enough) stopped every
channel, `/healthz` and SIGTERM. With the pipe closed, SIGPIPE killed the process.

| Option | Verdict |
| --- | --- |
| Collect lines under the mutex, and log them after it is freed | Not built. The goroutine that logs is the one that reads packets, so it still stalls. |
| A writer that drops, in the command | Not built. It leaves an embedded node at the mercy of its app's handler. |
| A bounded queue before the handler, in the library | Kept: `internal/logqueue` |

The queue holds 4,096 records, drops the newest, and says how many once the handler moves again. Its goroutine exists only while there are records,
so it has no lifetime to manage. Even `Enabled` is asked from there, since a handler may take the same lock for it as for writing.
A stop waits a second for the queue: with a full pipe, SIGTERM took 1.1 s in one run, and 0.1 s with a closed one.
The price is that a crash loses the lines still queued, and that a line may appear just after the call that caused it returns.

The line that gives the URL was a second way to hang, when both outputs share one full pipe. It is printed from a goroutine.

## Why one member's messages are late

During waits of 27 and 33 s, the log at level debug had no line and the status had no cause. The status now has each link's loss and
rates, and the age of the oldest parked message. Loss comes from the gaps in the link's packet counter, so it costs nothing on the wire and is known only inbound.
The rates are what the link carried, and not what it could carry: the sender's estimate of that exists only while it sees a queue.

The debug log compares statuses five times a second, in place of an event for each change. "A message has waited a second" is no event, the engine
stays free of logging, and a node that is not debugging pays nothing. A state that lasts under 200 ms can be missed.

## The stream's `error` event keeps its name

A browser's `EventSource` raises an event of the same name when its connection breaks, so a new name was proposed. But released clients match the name,
both examples among them. After a rename they would miss `trimmed` and `stale_position`, or take the problem for a message. Sending both names
would trouble the same clients. And `EventSource` cannot send the token, so it reaches the API only through a proxy that adds it. There, the node's event is the one with `data`.

## Files and names

- A backup was written to a temporary file and renamed over its name, which replaced a link or a pipe and reported success. Now links are followed first, also one whose
  target does not exist yet, and only a plain file is replaced.
- Keys, tokens and invites are read through one function that obeys a byte order mark. Package `pem` wants each marker at the start of a line, so it refuses a key
  that is indented or on one line; a pattern finds the block instead.
- Lines piped to `skein chat` are not decoded that way, since the decoder waits for three bytes and would hold back a first line of one letter. In UTF-16 every line but the first passed
  for UTF-8, and was sent with its zero bytes. A zero byte now refuses the line.

## What a quiet server costs

Measured on a shared AMD EPYC virtual machine.

| What | Figure | How |
| --- | --- | --- |
| An introducer with 400,000 addresses and 640,000 registrations in 6,000 channels | 112 MB of live heap, 205 MB in all | Fed packets in memory, at 730d334 |
| One registration, without the socket | 8 µs, and 175 bytes sent | The same |
| `skein node` in one empty channel | 18 MB | Four real nodes on loopback, with `GOMAXPROCS=1`, at 8022f1c |
| `skein node` in 1,000 empty channels of four members | 46-48 MB, 0.1% of a core | The same, over the third minute after the joins |
| A stored message of 100 bytes, in a busy channel | 213 bytes of disk | A log of 180,000, at 730d334 |
