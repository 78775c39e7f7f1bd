# A resting node should not pay for its channels

**Problem.** Two costs grew with the number of channels, although nothing happened in them. Each has a case on real nodes.

- A status watcher [compared every channel each second](bugs/watch-misses-changes.md), also asleep (`status/idle_watcher_uses_little_cpu`). Each `Follow` of a phone starts one.
- A start dialled all channels before the app could say that a push was for one (`pushes/cold_start_by_push_costs_little`).

Real, old and new in turn, three runs each, on a machine whose 32 cores had a load of about 50. The two changes share no code, and each row depends on one.

| | Before | After |
| --- | --- | --- |
| 1,000 silent channels, asleep, watched: % of a core | 0.82 / 0.86 / 0.87 | 0.00 / 0.00 / 0.00 |
| The same, awake | 1.23 / 1.20 / 1.17 | 0.01 / 0.01 / 0.01 |
| The same, awake, with no watcher | 0.00 / 0.01 / 0.00 | 0.01 / 0.00 / 0.00 |
| A push starts the app, which calls `Sleep` at once: KB, median of five | 142 / 140 / 177 | 10 / 11 / 11 |
| The same, started asleep and metered |  | 11 / 11 / 11 |
| The same push to an app that was only asleep |  | 5 / 5 / 6 |

## Watchers

A status changes by an input that touches its channel, by one for the whole node, or by the clock. So the engine names each channel that it
settles, and a watcher compares only those, at most once a second. A change of an introducer stirs all channels. A channel stays on the list while it is in a state that
the clock alone can end: parked but still synced, catching up, busy, beside another version, or with a disk error.

| Option | Why not, or why |
| --- | --- |
| An event for each field | That was the first design, and it missed changes |
| Poll only after the node has taken a step | Cures sleep. Awake, any keep-alive would start a round over all channels. |
| Look again after 1, 2, 4 s and so on | Needs no list of states, but is late, and each keep-alive costs several looks |
| **Compare what was touched** | Chosen, and the only one built. A field that is added later is covered, unless the clock alone changes it. |

**Check.** A trial build compared every channel's status after every input, over 460 drawn seeds (simulated), and reported each change that had no touch, no event
and none of those states. It found one: a neighbour behind a symmetric NAT had a new port. That shows at the channel's next packet, and `Watch` says so.
The trial did not cover introducers or the clock of a channel that sleeps.

**A stall** used to reach a watcher by its polling. Now a step that has to wait for the mutex sets one timer, which looks after 10 s.
A node in which nothing waits sets none (`TestWatcherAtRestHearsOfAStall`).

## Starting

`Options.Asleep` and `Metered` apply before the first packet. But apps that follow the older manual call `Sleep` just after `Open`, and the case does too.

| Option | Why not, or why |
| --- | --- |
| Store the sleep | The manual says that a restart ends it. An app that relies on that would stay offline. |
| Hold every start back | Every server and every chat would pay for the phones |
| **Hold back a start that follows a sleep,** for 1 s or until the app says more | Chosen. An empty file, which is not synced, marks the sleep. Losing it costs only data. |

**Cost.** If such an app calls neither `Wake` nor `Sync`, it connects a second later. Each `Sleep` and `Wake` of the node makes or removes one file.
The first version did that under the node's mutex. A model acting as tester froze the volume, and `Sleep` then hung with all reads (`disk_slow/sleep_and_wake_return_on_frozen_volume`). A goroutine of its own does it now.
A cold push still costs about twice a warm one. We did not trace why.
