# What a real client and a push server lacked

**Problem.** A chat client and a member of 2,000 channels were built from the docs. Delivery held, but they needed 2,000
streams, could not mute a channel or bound the disk, and lost saved messages on `Leave`. Twenty slow readers of one page of
64 KiB messages killed a node that had 600 MB. [app-api.md](app-api.md) has the first design, which all this extends.

## One stream for all channels

| Option | Why not |
| --- | --- |
| One position for the node, from a log of which channel grew when | A second log, synced with every commit. One channel's damage or restore would make the whole position stale. |
| An event ID that packs all positions | 110 KB in every event, at 2,000 channels |
| **A position for each channel, posted when the stream opens** | Chosen. The rule is the one that apps know, and the node stores nothing new. |

A reader has a queue of the channels that changed, so its work follows the traffic. One channel's stale position is an event and not
a status: after a restore all 2,000 are stale, and a status would take 2,000 requests to find that out. A position outlasts a `Leave`.
Starting such a channel from zero looked natural, but a channel that is joined again refetches its history, and the app would get it twice.

At first a batch held one channel. That made the HTTP stream flush for each message, and would make an app commit as often. It was the
worst gap that the benchmarks showed. With one message in each of 2,000 channels the stream took 24.7 ms, and takes 5.1 ms now that a batch spans channels.

## Bounds

A page over HTTP is written in portions of 64 KiB. Cutting it at a size was simpler, but a client that takes a short page for the last would
stop early and never know. A page that goes backwards must start with its oldest message, so a large one is walked twice: 55 ms against 38 for
100 messages of 64 KiB. In Go and `mobile` the caller holds the whole page, so there it is cut, at 8 MiB.

Fifty stalled readers now leave the node at 64 MB, and a thousand at 405 MB. The guess had been 150 KB each, which left out the garbage
collector's headroom. A budget shared by all readers was considered and not built: slow readers would then delay the others.

## Leaving

`Leave` marks the channel in its settings and hides it. It runs on as an ordinary member until its outbox is empty, so nothing in the protocol
knows of leaving. The price is that it goes on receiving meanwhile, and that a member who is alone stays so until somebody comes or the app discards it.

## Pausing, and waking one channel

A group that sleeps is taken out of its node's list, so no round of keep-alives has to ask about it. `Sync` could have woken a sleeping
channel for the time of the call, with one method less. It does not, since `Sleep` promises silence.

## The disk budget

Equal shares give each of 2,000 channels 500 KB of a gigabyte, while most use none of it. Removing the oldest messages of the whole node lets one
spammer wipe out every quiet channel. So there is one limit for all channels, as high as the total allows, and only the largest lose history.
That limit can fall under a channel that has gone quiet, and the store removes only whole segments and never the newest. So under a budget a segment
closes at an eighth of its log's present size, and not of the limit.

## Who sends most

An exact count is a map of 20,000 authors for each large channel, sorted for each status. Reading the log's tail on demand would read all 2,000
logs at the first scrape. A Space-Saving tally of 32 authors is fed from what each commit added, outside the engine, so the simulator pays nothing.

## An idempotency key for creating

Deriving the secret from the node's key and the idempotency key needs no storage. But a key that came again after a `Leave` would put the user into
the old channel, with its old members. The key is stored with the channel instead, and goes with it.

## Every call, three ways

`go -C apptest test ./httpapi -run - -bench . -benchtime 150ms -count 3 -cpu 4`, at 014c681: medians in µs, on real folders and loopback. The machine's 32 cores
had a load of 35 to 40, and a repeat of one row differed by 1.8 times, so only large ratios mean anything. `mobile` is called from Go, without the bridge to Java or Swift.

| Job | Input | Go | HTTP | mobile |
| --- | --- | --- | --- | --- |
| Send | 100 B | 530 | 940 | 650 |
| | 6.4 KiB | 730 | 1,300 | 1,000 |
| | 64 KiB | 1,500 | 2,100 | 1,500 |
| Read all | 1,000 of 100 B | 320 | 3,800 | 1,200 |
| | 18,000 | 30,000 | 51,000 | 43,000 |
| | 180,000 | 330,000 | 560,000 | 400,000 |
| | 1,000 of 64 KiB | 190,000 | 360,000 | 200,000 |
| A page of 100, after | 1,000 of 100 B | 76 | 430 | 110 |
| | 180,000 | 280 | 640 | 240 |
| | 1,000 of 64 KiB | 15,000 | 38,000 | 17,000 |
| A page of 100, before | 180,000 | 280 | 810 | 240 |
| | 1,000 of 64 KiB | 16,000 | 55,000 | 17,000 |
| A message by ID | 1,000 | 3.5 | 94 | 2.8 |
| | 180,000 | 3.9 | 110 | 4.3 |
| A channel's status | 180,000 | 0.2 | 88 | 3.1 |
| Backup to a file | 18,000 | 13,000 | 14,000 | 8,000 |
| | 180,000 | 50,000 | 70,000 | 48,000 |
| 50 of the outbox | 100 | 40 | 270 | 54 |
| | 10,000 | 17 | 210 | 27 |
| All channels' status | 200 | 62 | 880 | 440 |
| | 2,000 | 530 | 6,500 | 9,000 |
| One message from each channel | 200 | 180 | 1,200 | 560 |
| | 2,000 | 2,100 | 5,100 | 9,200 |
| The node's status | 2,000 | 53 | 630 | 71 |
| Join and leave | 2,000 | 3,400 | 4,300 | 3,100 |
| Pause and resume | 2,000 | 4,600 | 7,100 | 4,000 |
| Sleep, and wake one | 2,000 | 150 | 760 | 160 |
| Sync | One neighbour | 100 | 110 | 100 |

A request costs about 90 µs, and the rest of each gap is text: base64, hex and JSON. In `mobile`, `fmt` in an ID's `String` was a third of a reader's time, and is gone.
