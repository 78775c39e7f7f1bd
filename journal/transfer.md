# How should bytes get to a phone that is behind?

[docs/transfer.md](../docs/transfer.md) describes the result. This file says why it has that shape. All figures are simulated unless marked, on the line of `internal/net/session/network_test.go`.
A *share* is new bytes over what the line can deliver, for which headers leave at most 0.94. A *cost* is the bytes sent for each new byte, beyond what the line's own loss forces. Its floor is 1.07.

## The problem

A phone that was behind fetched pages of up to 128 KB, each as the answer to a call. That had four faults.

1. A page counted only when it was whole, and up to six shared the line. In wakes of 5 s on 0.5 Mbit/s, 1.5 MB cost 3.3 to 4.5 MB (real).
2. Each session had its own window at the server, and each channel its own pages. Nothing knew the phone's line as a whole.
3. The server held every page in memory until it was acknowledged, and went on sending pages that the phone had cancelled.
4. A loss took two packets off the window, and a page could not end before its last repair. A catch-up at 15% loss got about 0.65 of the line (real).

## A mode of the session's sender, or beside it?

The session's sender repeats numbered segments until they are acknowledged. Streams could have been one more kind of chunk in those segments.
We measured the nearest thing to that, six calls for 64 KB kept going all the time. That overstates its faults on fast lines, where six pages are too few.

| Line | Six pages, with the session's old controller | Six pages, with the new controller | A stream |
| --- | --- | --- | --- |
| 0.5 Mbit/s | 0.87, with a queue of 194 ms | 0.87, 63 ms | 0.92, 64 ms |
| 0.5 Mbit/s, 15% loss | 0.78 | 0.86 | 0.89 |
| 0.5 Mbit/s, 30% loss | 0.65 | 0.85 | 0.81 |
| 2 Mbit/s, 15% loss | 0.79 | 0.90 | 0.91 |
| 30 Mbit/s, 15% loss | 0.32 | 0.29 | 0.89 |
| 30 Mbit/s, a queue of 5 ms | 0.25 | 0.19 | 0.85 |
| 30 Mbit/s, 60 ms of jitter | 0.30 | 0.18 | 0.88 |
| A tunnel on 10 Mbit/s | 0.84, at a cost of 1.30 | 0.89, 1.09 | 0.92, 1.07 |

The numbers favour the stream, and so does the design: one window for all servers can only live at the reader, and a sender of segments must keep their bytes. So the transfer stands beside the session's sender.

That would have left two controllers. The middle column, measured before the margin that is described next, shows that the new one is better for calls on thin lines, which is where phones upload, and worse on two fast ones. We moved calls on to it and deleted the old one.
One long call first got slower on a clean line (1 MB on 5 Mbit/s and 180 ms: 2.39 s before, 3.25 s after), because a sender with no pace queues its own bursts and the window stopped growing. With 30 ms more in its target it takes 2.22 s.
At 15% loss on 10 Mbit/s, 1 MB still takes 2.0 s in place of 1.75 s, and 100 KB take up to a sixth longer on some thin lines.

## Who decides what a cell holds?

| Option | |
| --- | --- |
| The reader assigns each cell number its bytes, so the server keeps one counter | Not built. The reader cannot know which of 400 standing streams will grow, or by how much. |
| One ordered pipe for each session, with the streams inside it | Not built. A live message would wait for the repairs of another channel's backlog, three or four round trips at 15% loss. |
| The server fills the cells, and remembers which ranges each one held | Taken. Consecutive cells of one stream are one entry of 40 bytes. |

A repeat gets a new number, as in QUIC. So the reader can report on every number exactly once, and the server needs no memory of what it has repeated.

## The controllers that we tried

Each row is the one before with the changes named. The columns are shares, with the cost where it is high.

| Version | 30 Mbit/s, 15% loss | 30% loss | Queue of 5 ms | Batches every 40 ms | 60 ms of jitter in order | 10 Mbit/s, 600 ms, 15% loss | 300 Mbit/s, 15% loss |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1. Delay steers, a CUSUM test on loss ignores all but two losses in a row, the pace is 1.25 windows a round trip | 0.87 | 0.81 | 0.02, cost 834 | 0.81 | 0.13 | 0.003 | 0.01 |
| 2. Six losses in a row count, and a loss over 55% cuts; short bursts | | | 0.65, cost 1.38 | | | | 0.03 |
| 3. Cells echo the reader's clock; the pace is one window; a cut goes to the measured rate; jitter is a silence of the line | 0.88 | 0.85 | 0.81 | 0.69 | 0.16 | 0.68 | 0.06 |
| 4. Requests report losses as bit masks | | | | | | | 0.65 |
| 5. Conclusions are drawn over half a round trip; outages are told by silence; the baseline keeps learning | 0.89 | 0.83 | 0.80 | 0.87 | 0.06 | 0.68 | 0.60 |
| 6. The target takes all of the jitter; cuts are shallower; more requests under loss; a dip every 6 s; the base delay does not creep | 0.89 | 0.86 | 0.85 | 0.88 | 0.79 | 0.73 | 0.66 |

Versions 1 to 5 were tuned on seeds 0 to 4, and version 6 on those and 100 to 104. The last row is of fresh seeds, 1000 to 1004.

What three parts are worth, each switched off by itself, in a version between 5 and 6:

| Without | Effect |
| --- | --- |
| The test on loss | A queue of 5 ms costs 3.1 in place of 1.18, and a policer on 2 Mbit/s costs 46 in place of 1.37. Nothing gains. |
| The allowance for jitter, and the filter on delay | 60 ms of jitter gives 0.04 in place of 0.90, batches 0.32 in place of 0.86, and a tunnel at 2% loss 0.33 in place of 0.75. |
| An exact pace: 1.25 windows a round trip, as BBR probes | A queue of 5 ms gives 0.65 in place of 0.82. |

We did not build BBR or Copa. BBR's probe of 1.25 cannot grow against a loss of over 20%, unless it knows the line's own loss, and learning that is the hard part here too.

## Wrong guesses

- **"A long streak of losses is a radio's outage."** An overloaded short queue makes long streaks too. Version 1 ignored them, and its window ran away to the maximum. A line that is full is never silent, so silence now marks an outage.
  That was wrong once more: a policer that is overloaded fiftyfold passes single packets with silences between them. So nothing counts as an outage while over half of all cells are lost.
- **"Lost packets keep the acknowledgement clock honest."** They do not, because a lost cell frees its credit just as a delivered one does. In a short queue only the pace limits the rate, so it must be exact.
- **"The round trip can be read from when credit is used."** A first guess of 100 ms on a line of 600 ms made all credit look unused, and the window never grew. Two bytes in each cell now echo the reader's clock.
- **"A list of lost cells is small."** At 300 Mbit/s a round trip loses more than a packet can list. The server then sent new bytes faster than it could be told of losses, and the reader's memory filled.
- **"A follower is a slow catch-up."** The rate measured across its pauses cut the window to five cells, and the p99 of 30 KB bundles was 1.3 s. Only spans in which the server was short of credit now count, and it is 108 ms.
- **"Three cells is a safe least window."** At a round trip of 4 ms that is fifty times 128 kbit/s. The pace can now fall further than the credit.
- **"The least delay of the last 20 s is the line's own."** Phones that share a bottleneck take each other's queue for it. With 16 phones the queue reached 207 ms in 30 s. A base that only falls, and a dip to a third of the window every 6 s, gave four phones equal shares (0.22 to 0.26, from 0.15 to 0.40).
  It did not shorten the queue of sixteen, which is 227 ms. An earlier version with deeper cuts held 46 to 80 ms there, with less of the line under loss. This is not solved.
- **"Calls go first, so streams get what is left."** Nothing may be left: see [the bug](bugs/calls-starve-streams.md).

## Parity

Parity follows a run only when the server then has nothing more to send, so a backlog pays for it once. A group has up to 32 cells, and gets enough parities that 0.4% of groups need a repeat.
With groups of 16 and 1%, the p99 wait at 15% loss was 193 ms for bundles of 5 KB and 298 ms for 30 KB. It is now 56 and 108 ms, for 2.13 and 1.55 bytes sent in place of 1.98 and 1.47.
That is dear for small bundles: 2 KB every 20 ms costs 2.8. Parity over a sliding window of several bundles would cost less. It was not built.

## On real processes

`bench/catch_up.py`, which `bench/cmd/behind` has since replaced, had three phones in turn catch up 180,000 messages on 30 Mbit/s, at 90 ms and 15% loss each way. The two builds ran one after the other, not alternately, on three cores of a busy machine.

| Build | Time, s | Share of the line | MB received for 35.5 | Peak memory, MB |
| --- | --- | --- | --- | --- |
| aa13b6f9 | 22.9, 23.5, 23.0 | 0.41, 0.40, 0.41 | 40.5 to 40.7 | 37 to 39 |
| The feed | 11.4, 12.1, 11.4 | 0.83, 0.78, 0.83 | 38.3, 42.0, 40.1 | 42 to 47 |

Our first runs gave 0.71 to 0.75, with the line at a steady 0.85. That looked like the loss of 15%, but it was the same with no loss: the kernel's shaper, with a bucket of 8 KB, fell short of its own rate. It now has 20 ms of the line.

A phone on 400 kbit/s, in wakes of 4.5 s, received 1,352 KB for 1,200 KB of messages, where pages had taken 2,760 KB (`short_wakes/slow_line_refills_gap.py SKEIN long control`, one run each).

## What is missed

- The real catch-up is under its target of 0.85. Headers leave 0.93, and the start and the end take about a second of the eleven. Two of the three runs also received 2 to 4 MB more than the third, which we did not trace.
- With 15% loss, wakes of 5 s on 0.5 Mbit/s cost 1.38 to 1.45 bytes for each byte owed, in both directions together. The target is 1.4, and loss and headers alone force 1.25. With 21 servers it is 1.49 with no loss and 1.79 with it. Each wake then has 21 handshakes, and we did not break the excess down further.
- A tunnel at 15% loss gets 0.20. Its model has no congestion control of its own, so a real one is probably slower still.
- At 300 Mbit/s and 15% loss the first 4 s give 0.66. Starting takes 0.7 s of those, and bytes wait up to 0.6 s for the last repair before them.
