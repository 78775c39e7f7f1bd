# How does a phone that is far behind show the newest messages?

A model that tried Skein as an app's developer would needed 184-254 s and over 300 MB for the newest screenful, after an hour away from the busy channel. No faster catch-up cures that, since the log is in causal order.
So the newest messages must be shown outside the log. [docs/previews.md](../docs/previews.md) describes the result. Only the designs with figures below were built.

## Whose order is a page in?

| Option | Outcome |
| --- | --- |
| Walk down from one keeper's heads by ID, with the existing calls, and sort by height | A spike: 0.57-0.72 s and 0.12 MB in 5 runs (real, on a line of 20 Mbit/s). It asked one keeper, and knew neither repeats nor fresh bans. A sleeper's new message has a low height, so it sorts far back, and a reader that follows by height never sees it. |
| A position that is a message's ID, at any keeper | Not built. Keepers log concurrent messages in different orders, so a reader that changed keepers would skip some in silence. |
| **A page of one keeper's log, with that log's own positions** | 0.33 s at the median, 0.57-0.66 s at p99 and at most 0.68 s, with 75 KB (real, 600 runs). The store already marks repeats, and the last messages to arrive come last. |

A position holds a hash of its log, so only its keeper accepts it, and it needs no keeper's name. The price is `ErrStalePosition` when that keeper dies. Apps handle that error for the log already.

## How does the member know that a message is kept?

All three keepers send the first page, and the member goes on once two have answered. That triples 14 KB, but no single keeper's lost packet delays the page, and a dead keeper costs nothing.
If two name the same heads there is no second round trip. Otherwise the member asks about the page's IDs.

A keeper that has been down for an hour answers under the right view, with an old log. So the member takes the higher of two logs, and waits for the other to confirm it. It leaves a message out only if both others deny it.

A hundred summaries cannot afford three copies of each message, so one keeper sends it. If the other two have answered first, the member waits a moment before it asks one of them (real, 300 runs each, on a busy machine):

| That wait | p99, by API | Slowest | Bytes both ways at p99 |
| --- | --- | --- | --- |
| 250 ms | 0.73-0.82 s | 2.58 s | 101-106 KB |
| **450 ms** | 0.79-0.92 s | 0.96 s | 96-98 KB |

## What does the next message cite?

| Option | Outcome |
| --- | --- |
| Refuse to send until the log has the preview, as after a push | Not built. That is the wait which the preview is meant to end. |
| Cite each previewed message | Not built. In a busy channel messages cite bundles and not each other, so the list would grow with each page. |
| **Cite the keeper's heads, once a second keeper has confirmed them** | A few IDs, and each page's heads replace the last page's. An answer was kept in 0.25 s at the median (real). |

This breaks the rule that a member cites only what it holds, and three parts relied on that rule. We found all three by reading.

- A start took a saved message with an unlogged cite for a sign of disk damage. So the heads are in the settings before any message cites them, and stay while the outbox does.
- An author that packs its own messages checked only the first one's cites. It now does not pack while it is ahead of its log.
- To park the author's own message would have opened a gap, and started a search for what the feed was about to bring. It now stays in the outbox meanwhile.

Of the first 100 timed answers, two took 2.1 and 2.3 s, while nine in ten took under 0.27 s. The project's tests were running on the same machine. We then logged every deposit of 268 further answers, from shorter backlogs, and none took over 0.35 s.
We later tried to repeat it, from a million behind and with every deposit logged (real, two cores).

| Build and load | Answers | Median | p99 | Slowest |
| --- | --- | --- | --- | --- |
| With mentions, on otherwise idle cores | 200 | 250 ms | 259 ms | 384 ms |
| The same, with compilers and simulations on those cores | 300 | 256 ms | 318 ms | 477 ms |
| The same, at 300 new messages a second | 200 | 298 ms | 579 ms | 704 ms |
| The same, at 20 a second, while the project's tests ran on the machine | 200 | 257 ms | 283 ms | 298 ms |
| 0519240f, from the time of the first figure, beside other tests | 200 | 254 ms | 384 ms | 450 ms |

None of these 1,100 took a second, so the cause is still not known, and we changed nothing. The seats' wait of 2 s for a silent packer is unlikely: at 20 messages a second the receipts come after one round trip, so nothing is packed. A stall of the machine or its disk would fit.
Of the usual 250 ms, 95 ms are the round trip and the keepers' disks. The outbox then gives the log 150 ms to catch up before it confirms the message (`logGrace`).

## Where does a skip end?

| Option | Outcome |
| --- | --- |
| The start of a join from now | Ruled out. It counts its last 512 IDs as delivered, and a skipper has not had them. |
| A height, with no cut | Not built. A sleeper's later messages lie under that height too. Their cites would not be followed, and no gap would stand for them. |
| **A keeper splits its log, and sends the older part's cut and edge** | 1.9 s and 1.1 MB with the next `Sync`, for a million messages by 20,000 authors (real, one run). |

The edge becomes gaps with the stored reason `SkippedAhead`, for which `Horizon.Wants` asks nobody. A previewed message that is too old for the newer part gets the reason `Previewed`, and is fetched with the news.

Drawn seeds found three faults in the first version: [the member's own message came late](bugs/skippers-own-message-after-its-answers.md), [the cut covered too much](bugs/skip-covered-what-no-gap-stood-for.md), and
a member from now reported its pre-join history as skipped although its backlog was short.

## The checks

The judge adds each previewed message to what its author knew. That alone is weak: nearly every reader has the previewed messages first anyway. So the simulator also looks at what each message cites, at the keepers' disks and at the kept records.

| Planted fault (simulated) | Caught |
| --- | --- |
| A send cites no preview | 9 of 20 seeds |
| A page needs neither a second keeper nor fresh records | 11 of 40 seeds: 4 for a message that was not kept, and 7 for a missing record |

The first draw skipped in only 14 of 150 seeds, since a drawn channel is short and a skip spares the last 50 messages. Backlogs with newcomers raised that to 20 of 110.
