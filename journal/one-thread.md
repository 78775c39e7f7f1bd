# How many threads should a node have?

**One while its load is light, and two otherwise.** A [fixed two](cpu.md#what-was-kept) had won over one, because one takes a burst of posts at a third of the rate.
But [timer slack](halving-a-delivery.md) could not reach `mobile`, and a trace of one bundle showed five wake-ups of threads that found nothing to do.

Real readers of `bench/cmd/cost`, in µs a delivery. Each row's variants ran side by side, on five cores of a busy virtual machine.

| | Two threads | One |
| --- | --- | --- |
| With 2 ms of slack, as in `skein` | 100 / 108 | 85 / 88 |
| Thread switches a second | 378 / 403 | 233 / 234 |
| With no slack, as in `mobile` | 120 | 88 |
| Thread switches a second | 621 | 306 |

We had not expected the second gain. While another processor is idle, the runtime leaves a goroutine in a sync its processor for 10 ms, and the monitor polls all that time.
With only one, it takes the processor back at once, and sleeps. So slack is now worth 8% (82-84 against 87-92), where it was worth a fifth.

Package `frugal` looks at the rate of allocation after each collection, so an idle process needs no timer. A catch-up on loopback then takes 4.7-5.1 s, against 4.2-4.8 with two threads throughout.
A keeper takes all cores.

With one thread, a flood of packets could keep the app from running, since our socket calls do not wake the monitor, which alone can preempt. So every 64th read in a row wakes it.

**The library** must not set its host's runtime. With eight threads and no slack, a reader takes 129-140 µs, against 132-141 at a80de10. So `frugal` is now public, and an app opts in with one call.
Giving up the processor before each sync, by the runtime's private `entersyscallblock`, was tried again for this case. It gave 125-131, and nothing with one thread, so it was not kept.

**Half of a80de10's CPU was not reached.** A reader takes 82-88 µs against 103-123. On `fifty`, cut to 25 s, three alternating pairs on the busy machine gave 149 / 154 / 162 at b8aff203, against 160 / 166 / 170.
