# Noticing a pause, a moved name and an absent node

Each of these is a change that nobody announces. The node had either missed it, or paid for it in every channel.
Figures are from real processes on one Linux machine unless marked, against `ee477e0`.

## A frozen process

`Status.Synced` was true just after a thaw. Only packets and ticks looked for a late timer, and a call from the app could run first.
Checking in every call is not enough: an idle node's next timer may be 27 s away, so a shorter freeze makes no timer late.

| Option | Verdict |
| --- | --- |
| A timer every second | Five times the wake-ups of an idle node. Not built. |
| SIGCONT | `skein node` has it. It races with the HTTP call, and a cgroup freezer sends no signal. |
| The kernel's arrival time of the waiting packet | Chosen. Three system calls, and only on the first input after 2 s of silence. |

If anything was sent to the node during a freeze, it lies in the socket. The check peeks at the queue, and also reads the time of the last
packet taken from it, since the reader may hold that one while it waits for the mutex. After a freeze of 3 s with a message waiting,
9 of 10 nodes said that they were synced, and now none does.

## A short sleep

Every sleep over 2 s counted as a new network. Now it costs a round of keep-alives and the comparison with the neighbours. The node starts
afresh only if the sources of its default routes have changed. A node in ten channels of three, with three named introducers and a stepped
wall clock, had six sleeps of 3 s in a minute:

| | UDP payload, both ways | Packets | Look-ups |
| --- | --- | --- | --- |
| Before | 24.2 kB | 426 | 18 |
| After | 9.0 kB | 72 | 0 |

The comparison stays, though it is nearly all of what remains. Putting it off until the app asks would be cheaper, but a message
that was lost in the sleep would then wait too. Short sleeps now also age the registrations, which would otherwise lapse on a phone
that sleeps most of the time.

## A name that moves

An introducer's death took four rounds of 27 s to show, and only then was its name looked up. A missing echo is now asked for again after a
second, twice, and that doubt starts the look-ups. Declaring the introducer unreachable that early was rejected: an outage of a few seconds
would make every channel register again. A newcomer had the history 12 s after a move, where it took 86 s. The bound is a round and 3 s.
The repeats raised an idle phone's upload from 249 to 255 bit/s (simulated, `idle.toml` with 400 phones, with the survey of
[different-dns-answers](different-dns-answers.md)).

The NAT64 prefix and the advertised name had rules of their own, and each was looked up once. All three kinds now share one schedule. With
a prefix that became resolvable 3 s after the start, the node reached its introducer 5 s later, and before not within 45 s.

## A second address

A socket that spoke first left the source to the system for good, so a restarted server never answered from its advertised address.
Always following the last packet's destination is the obvious cure. It would pin a phone to its old address when a VPN or another
interface takes over the default route. So the system keeps choosing only while answers come to an address that it has itself chosen for a default route.

## An absent node

With no introducer, each of 200 channels dialled an absent member on a timer of its own: 35 wake-ups and 3,846 bytes a second in the fourth
minute. Moving the tries to the rounds of keep-alives would have slowed the healing of a split of one to three minutes. Instead each pause is
rounded to a grid, which is the round halved until it fits the pause. At each point one channel dials a node for all, and on average
one more that is drawn at random, in case the node has left the first. That gives 1 wake-up and 151 bytes a second.

A node whose *only* neighbour is off hears nothing, and cannot tell that from being offline itself. It tries every 0.4 s, which was 6 wake-ups
and 1,045 bytes a second in the same minute. Idle channels now halve that rate after the first minute, which gave just under 5 and 799 bytes.
A slower rate would delay every phone that comes out of a tunnel.
