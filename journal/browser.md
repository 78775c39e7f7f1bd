# How does a browser tab become a member?

## The problem

A web client needed a node that the operator hosts, and that node can read every message. A spike of 466 lines had shown that the Go node runs
in Chromium through the tunnel, at 5.3 MB with gzip. It had no JavaScript API, locked a second tab out, and did nothing about eviction or quotas.
The targets were under 4 MB compressed, and a small channel's first message within 2 s of a warm load.

All times here are real, on loopback, with Chromium 156 and the servers on two cores of a busy machine.

## Where the API's logic lives

| Option | Result |
| --- | --- |
| Bindings by hand, as in the spike | Not built. It would be a third copy of the parsing and the errors, and the chat page would need a second client. |
| Wrap `mobile` | Not built. Its logic is shared, but the chat page speaks HTTP, so the routes would be written again in JavaScript. |
| Run the HTTP API's handler in the worker | Chosen. Tabs pass it requests as messages, and the page needed one new function. The status types are generated from the OpenAPI file. The handler and what it keeps of `net/http` are about 0.1 MB of gzipped code. |

A reply travels in chunks, and the worker sends the next only when the tab's stream has room. So a slow or frozen tab holds little memory and delays nobody.

## One worker for all tabs

Only a dedicated worker has synchronous file handles, which `disk.FS` needs. A `SharedWorker` would have needed IndexedDB, with an asynchronous read under the node's
mutex. That was not built. Instead the tab that holds a Web Lock runs the worker. A takeover is then a kill and a restart, which the node survives anyway:
a send is repeated with its key, and a reader goes on from its position. The price is a pause of about one warm load when that tab goes.

Each client and each worker holds a lock while it lives. The other side waits for that lock, so no timer decides that anybody is dead.

## Storage

OPFS cannot rename or remove a file that is open. So files have numbers, and a table in two slots names them. The spike wrote that table at `SyncDir`, after cutting the slot to nothing.
That needs free quota just when the node is deleting to make room, and a removed file kept its space until then. Now each change of a name is stored at once, in place, in slots that have room to spare.
With a quota of one byte, the node opens, reads its log and discards a channel.

The spike also wrote only one slot for each change, so damage to the newer slot would have undone a change. Both slots now get each change, and a start mends a bad one.

The node checks at each sync that its folder still exists, as it does on a real disk. Otherwise a send could be called saved in a file that the browser has deleted.

**A wrong guess:** after an eviction, a page could simply open a new node. That `open` waited for ever. The page's `navigator.locks.query()` did not list the lock of its own new worker,
so Chromium evidently leaves open pages with the deleted storage's locks, and gives new workers another set. Each side then took the other for dead. A worker now checks that it can see its tab's lock, and otherwise fails with `storage_lost`, which asks for a reload.

**Another:** the worker would always notice an eviction itself. When the storage was cleared in the middle of writes, the node hung in 1 of 4 runs of four evictions each: it answered nothing and reported nothing.
Some file call evidently never returns, but which one was not found. The leading tab now looks for the folder once a second too, and ends the worker.

## The tunnel

The WebSocket library has a wrapper for browsers, which the spike used. Its source shows three faults for this use: `Ping` always succeeds, so a silent tunnel would pass for alive;
`Write` buffers without bound; and it closes with codes that browsers refuse. `websock` has its own wrapper. A test drops all bytes of an open tunnel, and the node dials again.

A first load spent its time on finding that UDP is blocked. Naming the tunnel as the last one used took the first message from 2.5 s to 1.7 s (one load each). Warm loads had that hint already, and took 0.8-1.5 s in 12 loads.

## Size

These are sizes of the WebAssembly file, in MB. Each row includes those above it.

| Build | Plain | gzip -9 | brotli -q 11 | Catch-up, messages a second (3 runs) |
| --- | --- | --- | --- | --- |
| The node with the whole HTTP API | 34.8 | 8.06 | | |
| No Prometheus | | 7.3, summed by section | | |
| No HTTP client, TLS or certificate checks of Go's own | 25.9 | 6.34 | 4.47 | 4,500-7,000 |
| No inlining | 27.1 | 5.56 | 3.81 | 1,100-1,700 |
| **Inlining only in the runtime and the cryptography** | 26.7 | 5.63 | 3.88 | 4,400-6,500 |

The three builds were timed one after another, not in alternation. Without inlining the file is larger, but it compresses better.

So the target is met with the best Brotli, by 2% for the whole package, and missed with gzip. The spike's 5.3 MB was for an older node with no API.
What stands in the way is the project's own code. In the third row it is 2.2 of the 3.9 MB of gzipped code, and the data section, with Go's tables for that code, adds 2.4 MB.
The engine links the keeper's side of each protocol too, and a tab never runs that. The rest that could go is small: DNS (0.09 MB of code) and what certificate types keep of big numbers and ASN.1 (0.06 MB).
`wasm-opt` and TinyGo were not tried.

CI does not check the size, since the best Brotli takes over a minute. `web/size.sh` does.

## Attachments

`files` stages an upload on disk, so that it can resume. In a browser it stages in memory, with a lower size limit. Staging in OPFS would have needed a second lock scheme, and the page does not have the user's file after a reload anyway.
