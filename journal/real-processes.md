# Measuring real processes without measuring the lab

The targets charge each phone's whole process: 100 µs of CPU a delivery and 35 MB. The impairment and the
app's record live in that process, so whatever they cost is charged to the product. All figures are real, from
a shared 32-core Firecracker VM, where a thread switch is unusually dear.

## Where a packet waits

Without root there is no netem, so someone must hold each packet for its delay.

| Option | Why not, or what it cost |
| --- | --- |
| A relay process | One more hop for each packet, and one process that every phone queues behind. Not built. |
| The sender holds it | A kill or pause would take packets that had already left. Not built. |
| The receiver holds it, with `net.UDPConn` and a Go timer (`3859ce8`) | 4,772 µs a delivery |
| The receiver holds it, and wakes only when one is due (`24431c7`) | 2,187 µs a delivery |

The last two ran side by side, with the baseline protocol: 16 phones, 20 messages/s, 15% loss. Their waits
were the same (p99 132 and 130 ms).

I had guessed that a second wake-up would cost 5-10 µs. `perf` showed 37% of all samples in the kernel's
task switch, and 38% under Go's monitor thread: each system call after an idle spell wakes it, and it then
polls every 20 µs. So the socket is now outside Go's poller and is used through raw calls. A busy phone
does not listen at all. Every packet is on its way for at least the phone's own access delay, so emptying the
socket that often finds each in time, and the kernel's timestamp says when it came. Would that flatter the
product? Its own socket makes raw calls too (`internal/udp`), and a real phone wakes once a packet. The lab
wakes at most once a millisecond, which does save a little at several hundred packets a second.

`GOMAXPROCS=2` cost 22% more than 1 (6,144 against 5,021 µs, one run each) and gave no better wait.

In fifty.toml with carriers, the lab's receiving side is 6.5% of a phone's CPU, system calls included.

## The app's record

A write for each delivery costs a system call and wakes the monitor thread. A buffer loses its tail on a kill,
and the app would then read those messages again, which hides exactly the duplicates that we look for. A mapped
file does neither: each event holds its position, and its kind is stored last. A test with a system that
reads from the start after each restart shows that the duplicates are caught.

## Power loss without root

Undoing unsynced writes from inside the phone fails if it is paused, or was killed and restarted before the
power loss. Repeating each sync into a shadow folder needs nothing from the dying process. It only ever loses
everything unsynced; torn writes are left to the simulator.

## A mistake

A slice first took any silence of its supervisor for a pause from outside. A review pointed out that a starved
machine would then have had its worst seconds dropped from the live pairs. Pauses must now be declared.

## Agreement with the simulator

Commit `1a0914c`, seed 1, one run each. fifty.toml was cut to 20 s of sending.

| | village, simulated | village, real | fifty, simulated | fifty, real |
| --- | --- | --- | --- | --- |
| Wait p50, ms | 178 | 165 | 195 | 177 |
| Wait p99, ms | 483 | 453 | 309 | 300 |
| Upload, Mbit/s | 0.303 | 0.308 | 1.39 | 1.37 |
| Packets a second | 205 | 214 | 428 | 416 |
| Bytes a delivery | 1,785 | 1,814 | 595 | 585 |

All are within 10%. The simulator's median is 13-18 ms higher, probably because it charges 5 ms for each of the
syncs on a message's way and this disk is faster. The p99.9 of village does not agree (2,638 against 713 ms):
it rests on about 20 pairs.
