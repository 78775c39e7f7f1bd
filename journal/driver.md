# Driving the engine on a real socket

**Problem.** A busy member has 100 µs of CPU for each delivered message, and 400 quiet ones must share a core.
The engine is single-threaded and does no I/O, so the driver decides how often the process wakes.

**Shape.** One mutex, and three goroutines: packets, time and syncs. A call from the app takes the mutex itself.
A loop that owns the engine and takes work from channels was not built: it adds a hand-over between goroutines to
every packet. Readers pull from the log in batches of at most 256 messages or 256 KiB, so the engine never waits
for an app and there is no queue to overflow. `Leave` alone waits for a running sync, which could otherwise write
into the folder that it has just deleted.

**Where the time went.** All figures are real, from a shared AMD EPYC virtual machine at a load of 30 to 40 on 32
cores, so they are high. The first profile of `fifty.toml`, cut to 20 s, gave 517 µs a delivery:

| Part | µs a delivery |
| --- | --- |
| Checking signatures | 76 |
| `sendto` | 52 |
| Reading, and `epoll` | 55 |
| `fsync` | 20 |
| The driver's own code: mutex, clock and timer | under 1 |
| In the process's CPU time, but not in Go's profile | about 200 |

Go's profiler does not see the runtime's monitor thread. `perf` showed that thread at 21% of all samples. Each
system call through package `net` wakes it if the process was idle, and it then sleeps in 20 µs steps until the
process is idle again. A chat node is idle between almost all packets.

**Options.** An echo process took 400 packets a second at random times, with a sync 20 times a second and a timer
100 times. Three runs, with all four variants at once:

| Socket calls | `GOMAXPROCS` | µs a packet | Thread switches a packet |
| --- | --- | --- | --- |
| Package `net` (5fd2b26^) | 1 | 187-215 | 5.6-5.7 |
| Raw, non-blocking | 1 | 129-154 | 3.5-3.8 |
| Package `net` | 4 | 217-236 | 6.2-6.5 |
| Raw, non-blocking | 4 | 120-138 | 2.7-2.8 |

CPU follows the switches, at about 35 µs each. So `internal/udp` makes the raw calls on Linux, for a hundred lines
with `unsafe`. Waiting stays with the runtime's poller.

**Afterwards.** With the lab's socket making raw calls too, and the protocol tuned from 660 to 405 packets a second,
the same cut of `fifty.toml` gave 214 µs a delivery under `perf`, at a load of 26. That misses the 100. Signatures
are 31%, syncs and writes 11%, the scheduler 11%, the monitor thread 11% and sending 8%. Disk calls can block, so
they still wake the monitor.

**Not done.** Draining the socket every 3 ms instead of at each packet would, by arithmetic, halve the wake-ups at
660 packets a second. It needs a second poller, and adds to every hop of a wait that is the headline figure.
Sending fewer packets gains the same without that.

**Wrong guesses.** We expected timers to matter, and wrote the alarm so that it is only ever moved earlier. Counted
in a run of 28 members at 300 messages a second, only one node's rang 500 times, against some 5,000 packets in.
An A/B of the raw calls on all of `fifty.toml` told nothing: on the overloaded machine all four runs collapsed, at
1,000 to 4,000 µs a delivery.
