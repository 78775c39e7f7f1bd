# How do a node's channels share its line, memory and clock?

**Problem.** Every limit held for one channel. A phone that woke 30 messages behind in each of 100 channels, on 0.5 Mbit/s, was sent 19 MB for 1.5 MB,
and two thirds of its packets were dropped (real, `catch_up/many_channels_share_one_line`). Each tick also looked at every channel, and a keeper needs 6,000.

**Result.** The same case now takes 3.2-3.3 MB and 49-50 s in place of 67, and a friend's messages wait up to 1.1-1.5 s (real, four runs).

## Catching up

Simulated, four seeds, 100 channels of 30 messages. A cell gives the bytes sent for each byte of payload, and the friend's longest wait. One channel costs 1.6.

| On 0.5 Mbit/s | 1 holder | 10 holders | 100 holders |
| --- | --- | --- | --- |
| Before, one seed | 14.0, 12 s | 10.0, 10 s | 10.3, 17 s |
| One window for each neighbour, and no permits | 4.0-4.2, 1-2 s | 4.9-5.0, 3 s | 10.0-10.2, 11-23 s |
| Permits, and a window for each link | 2.6-3.7, 1-3 s | 2.1-2.3, 1-2 s | 2.1-2.2, under 1 s |
| Both | 2.1-2.2, up to 1.7 s | 2.1-2.2, 1-2 s | The same |
| **And the least delay of all links to a neighbour** | 2.0, under 1 s | 2.0-2.1, up to 1.3 s | The same |

We had expected the shared window to be the cure. By itself it made the catch-up take twice as long, 90 s. All channels then advanced together, so all finished last,
and meanwhile each searched for its gap and was asked for receipts. It also does nothing where each channel has a holder of its own.

So a channel needs a **permit** to ask for anything but the rest of a striped bundle. These ways to set the number of permits were tried:

| Permits | On 0.5 Mbit/s, 1 to 100 holders | On 30 Mbit/s, 100 holders |
| --- | --- | --- |
| No limit | See above | 2.3 s |
| Always three | 3.0-3.6, while requests still had spare pieces | 28 s |
| By the answers' delay, as a window is | 2.6-3.0, waits up to 8 s | 2.0 s |
| **By the rate of answers over six round trips** | 2.0-2.2 | 3.4-4.2 s |
| Over four, or nine | 2.0-2.1, or 2.2-2.3 | 5.4 s, or 3.6 s |

Delay failed because links that come up together are first timed in each other's queue. Their least round trips were 230-330 ms on a path of 65, so every answer looked prompt,
and the permits grew to 95 in 11 s. The window had the same fault, and now goes by the fastest of its links.

Two smaller causes showed on the way:

- Each small catch-up took itself to be nearly done, and asked for spare pieces against the loss that the others had caused. It now does so only if no channel waits. That took 3.6-4.5 to 2.6-3.0.
- One lost message of the friend's waited for a permit behind all the catch-ups, for up to 15 s. Putting the shortest first was not enough, since waiting must count too. A channel that was up to date now has permits of its own kind.

**Cost.** On a fast line, 100 channels that each lack three messages take 2.0-2.3 s in place of 1.1.

**An author's backlog.** One that has written three messages in each of 300 channels, with no link, publishes them all soon after the phone wakes. We blamed the friend's wait on those pushes, and were wrong twice.
[Both attempts](many-channels-share-a-line.patch) are kept. Simulated, seven seeds, but two for the second row:

| On 0.5 Mbit/s | Times the payloads | The friend's longest wait, s |
| --- | --- | --- |
| Before | 5.2-6.0 | 1-11, median 8.2 |
| Offer, and do not push, on many new links | 4.8-5.6 | 6-11 |
| One paced path for each neighbouring node | 3.9-5.1, and a third more time | 0.3-14, median 11.1 |
| **A channel with a conversation gets its permit first** | 5.3-6.0 | 1.4-2.2 |

The author's first summaries name nothing, so all 300 channels counted as up to date, and the friend's lost message queued behind them. The bytes are not cured.

## Dialling

Channels take turns at their first link: eight at once, or as many as were answered in the last two round trips. A phone restarts in 200 channels of four members (simulated, three seeds):

| Line, each way | All at once | In turns |
| --- | --- | --- |
| 30 Mbit/s | 0.3-0.6 s, 190-200 KB sent | 0.6-0.9 s, 200-220 KB |
| 0.5 Mbit/s | 4.2-5.1 s, 660-720 KB | 4.9-5.6 s, 310-350 KB |
| 0.1 Mbit/s | 20-30 s, 1.0-1.2 MB | 21-32 s, 0.7-1.9 MB |

The gain is modest, and we had hoped for more: it does not cure the false round trips, and eight dials still overflow 0.1 Mbit/s.
In order of arrival, the friend's channel waited 4.3 s behind the holder's hundred (real). So the nodes that are sought take turns.

## Memory

All channels together park two full buffers, or 32 on a server, and those that hold most give way first. Six channels that wait at a gap under 18,000 messages each park 60,000 in all.
Each always keeps 1/64 of a buffer, so that it can go on.

## The clock

The engine and the mesh keep their channels' deadlines in a heap, and find a channel by its ID in a map. Channels that are due together still run in the order of their joining.
A profile of two simulated nodes with 6,000 channels then showed two more scans that had grown hot: the scheduler's search for first copies (9%), and the search for an introducer's nonce (3%). Both are gone.
A round of keep-alives, a sleep, a wake and a join still visit every channel.
