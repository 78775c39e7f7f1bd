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

## Two syncs in one commit

**Problem.** `slow-disk.toml` (40 members, 300 messages a second, 120 ms a sync) had a p99 of 1,600 ms against a bar
of 1,000. Save to publish and publish to delivery took about 150 ms each, and the rest was commits. A member that
writes and reads has its outbox and its log dirty, and synced them in turn. So a commit took 240 ms, and a message
waits for up to two commits at its author and two at each reader.

**Safety.** Recovery never counted on their order. The system may write either file out first anyway, marks are written
only after both syncs, and an entry that was saved ahead of the log says so.

**What a real disk does.** `go test ./internal/store/disk -run '^$' -bench Sync`, on a virtual disk with ext4 and no
journal, on a crowded machine. Medians of 12 runs: one file 0.51 ms, two in turn 0.89, two at once 0.67. Single runs
of two at once took from 0.85 to 2.0 times one. No slow flash was measured.

**Options.** Simulated, seeds 1 to 3, wait in ms:

| A commit of two files takes | p50 | p99 |
| --- | --- | --- |
| Two syncs: in turn (c4d5727) | 934-940 | 1,556-1,606 |
| One and a half: at once, as chosen | 758-766 | 1,294-1,372 |
| One: at once, on a disk that overlaps them fully | 598-610 | 1,053-1,069 |

The real driver now syncs both at once. The simulator charges one and a half syncs, a little more than was measured,
and varies which file is first. The last row is the same code with a kinder disk, so it is a bound and no result.
**The bar is still missed**, and would be on that disk too.

**Not done.** Letting each file finish on its own would spare only the first of them half a sync, and needs two commits
in flight. Keeping outbox entries in the log's file would reach the last row on any disk, but one bad stretch could
then take every copy of a message.

**Wrong guesses.** We expected two syncs at once to cost one, and a p99 near 900.
