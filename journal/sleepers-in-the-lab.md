# How does the lab model phones that sleep, and what a packet costs them?

## Sleepers

Nine phones in ten are asleep, and every scenario kept all awake. So no figure said what a wake costs.

| Option | Verdict |
| --- | --- |
| Draw each nap beforehand, as a fault of kind `offline` | Not built. The judge and both drivers would work unchanged. But a push wakes a phone at a time that only the run decides. |
| Let the app record its naps, and have the judge turn them into hits after its first round | Built. The later rounds need no change, and the naps travel between machines with the first round's findings. |

`plan.Sleeper` decides the turns for both drivers. On real processes the supervisor runs it, since a cold sleeper has no process.

**A wrong guess:** at first a send ended the nap for the judge. But it wakes only its own channel, so the phone's other channels counted as
live while they slept. In a run of 200 phones their p99 wait read 38,666 ms. With the nap lasting until all channels are awake it is 108 ms.

One file, with 30 phones, 90% sleepers and servers, ran once in each driver. The real run was made before a mistake was found that restarted each cold sleeper at once, so only
its order of size counts.

| | Simulated | Real |
| --- | --- | --- |
| A look at the channel of 30, median | 686 ms | 707 ms |
| A look at a channel of 3 to 10, median | 2,826 ms | 3,064 ms |
| KB a look, beyond the messages | 31 | 29 |

In small channels a look takes about 3 s although a server answers. That is the time for which `Sync` dials absent members. I did not trace it further.

## A packet's CPU

The simulator charged for signatures and syncs alone. So it showed the packets of a heal, and not the waits that real machines had.

Twelve real processes ran the conditions of `fifty.toml` for 25 s, once at each rate, on a busy machine. The CPU time includes the start, and the lab's own socket.
It is divided by the packets sent and received, after 30 µs for each delivery's signature.

| Messages a second | CPU, ms a second | Packets a second | µs a packet |
| --- | --- | --- | --- |
| 5 | 14 | 46 | 310 |
| 30 | 31 | 227 | 134 |
| 100 | 50 | 434 | 109 |
| 300 | 79 | 703 | 100 |

So `phone.packet = "100us"` stands for a node with a core of its own. It is off by default, so that figures stay comparable with earlier ones.

`peak-cut-tenth.toml` at 200 members, simulated on seeds 1 to 3, gives the spared members these p99 waits:

| `packet` | First second, ms | Worst second, ms |
| --- | --- | --- |
| 0 | 508, 385, 442 | 557, 1,868, 1,901 |
| 100 µs | 459, 369, 573 | 721, 655, 737 |
| 500 µs | 3,867, 2,556, 4,850 | 5,243, 3,146, 4,981 |

At 100 µs the difference is within the noise of the seeds. At 500 µs the stream is slow even before the fault. Whether some value between them
matches the real heal is not yet known.
