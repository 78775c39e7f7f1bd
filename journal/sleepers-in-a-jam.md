# Why did a busy channel of sleepers stay jammed, though it had keepers?

[Nodes that know when they are late](short-of-cpu.md) settled a channel of 40. A crowd of sleepers still did not recover, and got steadily worse after its load had ended.

Nearly every cause was one thing: **a message that travels alone.** Packed, five messages share a packet. Alone, one takes several packets for each member, and stays in the log in that form, so everybody who catches up later pays again.
A jam that makes such messages therefore outlives its load.

## Method

All figures are real unless marked, and each is one run. The phones shared one process, all in one channel at 300 messages a second. Nine in ten slept between their messages.
Three keepers had processes of their own, and went first for the same 8 cores. A private build printed packets by kind, heads, and who published what, every 4 s. Profiles showed little, since the waste was in what was sent.

Other work shared the machine, and its speed varied by half. So compare the columns on the right, and not the shares alone.

## One cause after another

| Step | Phones | Delivered at the end | What the counters showed |
| --- | --- | --- | --- |
| At first | 600 | 24% | Round trips of 1.5 s. Authors gave up on the crew, and all three keepers carried. |
| A node that lags offers less; authors wait while keepers answer; keepers pack every deposit | 600 | 50% | Nobody published, and yet lone messages grew to 20,000 packets a second. |
| A member that is behind relays no lone message, and serves none out of a parked bundle | 600 | 51% | The floods were gone. Keepers had packed 11,720 messages for 6,568 sent. |
| **A keeper offers its bundles straight to its siblings** | 600 | All | 5,737 for 5,495. They had heard each other only by way of late phones. |
| The same | 1,200 | 59% | The mesh's catch-up stood still, while visits went on. |
| A member that lags and cannot catch up returns to a visit | 1,200 | All | Nearly everybody left the mesh. |
| The same, less eagerly, with keepers of 40 Mbit/s | 700 | 44% | Three quarters of the sessions' packets brought nothing. |

That last row is the shape of a large channel, whose keepers cannot serve everybody. A dump of single members' wants then showed the main cause.

**A sleeper's message is as low as its sleeping log, and the bundle that packs it is at the top.** The author logged its own at once, alone. Its neighbours listed those among the history, lowest first.
Each cited the one before, which a server had inside a far higher bundle, and that was then fetched out of turn and parked. Whoever had fetched them listed them to the next.
So in a large channel that may be busy, a visitor now logs its messages only as they come back packed. The price is that they are kept at once, and confirmed only after the catch-up.

| 1,300 phones, keepers of 100 Mbit/s | Logged alone, a second | Heads 33 s after the load, at the 90th percentile |
| --- | --- | --- |
| If the roll says that the channel is a crowd | 25 | 70 |
| **If the census ever has, which is stored;** and a newcomer to the mesh waits to hear of the crew | 0 | 4 |

A quarter of the sleepers had no such roll. In the second row the stream kept its full rate, and the sleepers were still catching up when the run ended, with 77% delivered.

The sessions' waste was a timer. Any queue of 50 ms shrinks a session to three packets, a helper's two pages then take over 2 s, and they were thrown away as they came. The time now follows the round trip.
With that, 81% were delivered. About half of the sessions' packets still bring no bundle, and we did not find out why.

## A keeper's one mutex

One machine could not saturate a keeper, so these come from the profiles of [real machines](real-machines-with-keepers.md), and we do not know what each gains by itself.

- It took as many links as its uplink had slots for, and each tick visited them all. It now has 64 for relaying, and a large group rests between ticks.
- It was told of 1,000 Mbit/s, and its machine sent 190. Its seeds now follow the stated uplink. While its queues wait, it seeds few, refers backlogs to helpers, and opens no link to a phone.
- At 400,000 phones, 117 of its 265 s under the mutex went on finding which channel an introducer had answered. A channel joined that list again at each request while any one introducer was silent. It is now a map.

## When the keepers stall

At 400,000 the keepers stopped answering, and the channel did not recover after them. Pausing all three for 18 s shows the same with 500 phones.

We guessed that visitors fell back on publishing alone, and closed that way. It changed little, since nobody needed to publish: an outbox asks for receipts, and so names its messages.
It refused to serve them only while a crew answered. So neighbours fetched them one by one, and flooded them. An author that waits for a crew now serves none.

| 500 phones, 200 messages a second | Heads, median | Delivered 33 s after the load | p99 wait |
| --- | --- | --- | --- |
| Authors publish nothing alone | 132 | 52% | |
| **Nor serve it** | 1 to 5 | All | 3.5 s |

The first run lost much of its CPU to other work for its first 10 s. Simulated at 160 phones, four seeds had median waits of 8.7, 6.3, 5.4 and 3.5 s before both changes, and 2.7, 1.5, **9.1** and 1.7 after.
In the third a phone drowned as carrier. With [fewer copies](short-of-cpu.md) they are 1.5, 1.5, 2.8 and 2.0.

## Before and after

800 phones and 25 s of load, alternately, on fresh seeds. This is before the last section's change. Other work took most of the cores, and unevenly.

| Seed | Cores that the phones got, before / after | Delivered 45 s after the load | CPU for a delivery, µs |
| --- | --- | --- | --- |
| 11 | 2.9 / 3.9 | 14% / all | 487 / 80 |
| 12 | 2.8 / 1.2 | 13% / 38% | 563 / 94 |
| 13 | 2.0 / 1.9 | 8% / 52% | 766 / 89 |

So a delivery now costs about the same however little CPU there is. An eighth of the old cost was the lab's own, which sized each message once for each phone.

## Two false verdicts

Under this load the judge reported messages as reordered, and one as sent by nobody. Both were the lab's. A phone that was restarted late made a planned send a second time, with the same key.
And a kill closed the app's record before it unplugged the disk, so a send slipped in between.

## Not cured

When nine in ten fall asleep in one instant, some of the rest wait 6 s for the next message (simulated, 900 members, before and after alike). We suspect islands, and did not trace it.
`lab/sim/bedtime_test.go` measures it.

With all of the above, 200,000 real phones kept every promise. But in their busy channel a wake's median was 10 s, and a confirmation's p99 114 s.
The second is probably the price named above: a writer that sleeps before it has caught up stays unconfirmed until a later wake. Confirming a kept message before its author's log has it would cure that, and was not built.
