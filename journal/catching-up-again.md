# Why catch-ups stalled, starved TCP and caused a storm

[repair.md](repair.md) has the design that this entry corrects. Figures are simulated unless marked, and mostly of one to three seeds. Spreading changed
in the same hours, so compare within a row or table only. A scenario with a number, such as herd at 30, was scaled to that many members.

## Results

| Case | Before | After | Bar |
| --- | --- | --- | --- |
| `long-split`, catch-up p99 | 36-61 s | 15-20.5 s | 20 |
| `landing` | 81 and 39 s | Seed 1: 26 and 21 s. Seed 72: 52 and 28. Seed 71: 28 and 27, but 321 sends refused, where ee477e0 refuses none. Not traced. | 60, and none refused. **Missed on seed 71** |
| `herd` at 30; at its full 400 | 80 s; not run | 31-34 s; 39 s | 90 |
| `return`, seed 1 | 16 s, most upload 5.3 Mbit/s | 16.7 s, 4.7 | 20, 5 |
| `stuck-quarter` | p99 2-3 s on 1.9 Mbit/s | Seed 1: 421 ms on 1.12. Seed 2: 2.1 s on 1.07, from the four seconds after the gap opens, not traced. | 550, 1.35. **The wait is missed on seed 2** |
| A TCP upload beside a catch-up, 20 ms queue, real | 273 of 1,911 kbit/s | 1,337 | a quarter |
| A reader on 0.3 Mbit/s, worst wait, real | 27 s | 4.1 to 9.6 s in six runs. At bc075e8, which was taken back, three runs of four failed. | 10 |
| Catch-up after a kill: `peak` at 2,000; `rush` at 400 | 1.5 s; 5.3 s | 2.1 s; 3-6 s | 1.5; 4. **Missed** |
| `pile-up` at 250, wait p99 | 480 ms | 0.9-1.3 s, when last run. In the one trace, a stuck standby took over. | 600. **Missed** |
| The herd story on 3 Mbit/s downlinks | 51-70 s | 66 s | 43. **Missed** |

The last bar is the line's own limit with no headers, as [repair.md](repair.md) shows, so that story stays at 6 Mbit/s.

## The storm

Counting bytes by kind of frame and by second showed that stuck members were not asking for the gap. They fetched *later* messages, one by one, which they
already had inside parked bundles. An author logged its own message out of a parked bundle (`logOwnIn`) and asked for receipts. A stuck neighbour
fetched it alone and made it a head, and summaries, listings and offers took it to all the others.

| `stuck-quarter` at 200, seed 2 | Requests | Upload, Mbit/s |
| --- | --- | --- |
| Before | 175,000 | 1.30 |
| Without `logOwnIn` | 87,000 | 1.20 |
| Only leaving enclosed messages to their bundles | 45,000 | 1.15 |
| **Both** | 39,000 | 1.15 |
| Both, but still fetching them when they are listed | 71,000 | 1.15 |

The price is that an author who is catching up sees its own message, and has it confirmed, only once it has caught up.

## The stall

A full buffer allowed only history under the lowest parked bundle. In a herd that was often a newcomer's own low message, so the real gap lay above the ceiling, and
nothing moved until `WriteOff` fired 30 s later. The rule that looked unneeded was hiding a deadlock. Now a full buffer admits what parked bundles wait for, and a trickle
from just above the log. By itself that took herd at 30 from 88 s to 41-46.

## The window

The bench was one newcomer and one source of 4 Mbit/s, with 15 s of history. Each cell is the share of the line that carried new history (0.87 is all that headers leave),
and the bytes sent for each that was needed.

| Path | Before | Freeing the window piece by piece | And the limit by loss, as kept |
| --- | --- | --- | --- |
| Queue of 200 ms | 0.74, 1.14 | 0.87, 1.13 | 0.80, 1.14 |
| The same, 15% loss | 0.53, 1.22 | 0.72, 1.24 | 0.71, 1.24 |
| The same, 50 KB messages | 0.22, 1.15 | 0.67, 1.17 | 0.64, 1.18 |
| The same, loss in outages | 0.39, 1.21 | 0.57, 1.17 | 0.55, 1.20 |
| Queue of 20 ms | 0.52, 1.5 | 0.84, 1.70 | 0.76, 1.24 |
| 2 Mbit/s, queue of 20 ms, no delay | 0.66, 3.5 | 0.75, 2.94 | 0.81, 1.21 |
| Ten sources into 3 Mbit/s, queue of 20 ms | 0.73, 7.5 | 0.72, 10.2 | 0.77, 2.3 |

The middle column also had the server's own pacing of history switched off, which is worth about 0.06.

Telling a short queue from a radio took three tries:

| Try | What went wrong |
| --- | --- |
| Count the pieces of each request | Requests share packets, so losses came in clumps. Small messages at 15% loss fell to 0.07 of the line. |
| Count the link's packets, and undo a cut that does not help | One noisy batch raised the usual loss to 30%, and nothing lowered it again |
| **The usual loss falls freely, and rises only after a cut** | Kept. Runs of over 16 lost packets are left out, or outages halved the rate. With 4, overflow went unseen. |

**Equal parts.** Multiplicative growth let one of twenty links take most of a downlink, and its server then passed its allowance. A target that shrinks with the
window helped little (most upload 9.5 to 5-8 Mbit/s). Lifting the allowance only after a second in which history never stopped waiting brought it to 4.7.
Small windows aim at up to 100 ms. With 50 (bc075e8), the story of live messages beside history on thin uplinks missed its 500 ms on none of seven fresh seeds, against two.
But a member with one thin source gained -2,917, 6,781 and 7,105 messages in 20 s, against 8,123 to 9,563, so that was taken back.

## Members behind one full queue

On real machines, the members of one busy machine stayed behind until the load ended. Ten of fifty members behind one queue, cut off for 12 s, do the same in the
simulator. I expected congestion collapse, but the queue was empty after 4 s. Each of thirty links remembered its delay of a second, was seldom asked, and so waited seconds for each
lost request. The figure is the worst member's lag, summed every 2 s, in thousands of messages. About 15 is the least.

| Change | Four seeds |
| --- | --- |
| None | 72, 43, 70, 44 |
| Let the smoothed delay fall faster | 56, 44, 56, 29 |
| Ask for stragglers as live gaps sooner | 66, 39, 69, 29 |
| Never split a usual bundle | 71, 52, 49, 29 |
| **That, and bound the timeout by twice the round trip** | 37, 24, 43, 23 |

Letting links at their least window sit out gave 19, 25, 26 and 43 against 20, 33, 34 and 49, on other seeds. None of this has run on real machines.

## A thin reader

Three faults added up. Stripes of tiny bundles took over three times the stream's bytes. A stream that filled the path to one neighbour kept all history off that path, which
had a share only of the uplink (worst waits of 12-16 s on four seeds of eight, and under 10 on all with the share). And the rule that takes a member off the stripes waited for 128 queued bundles, and
ended with one timely bundle. The margin is still thin, because on a LAN a carrier publishes 38 bundles a second for 60 messages.
Leaving the stripes sooner may have a price: in the herd story the p99 wait was 0.5-0.8 s before and 0.5-2.2 s after, in the seconds in which the newcomers finish. Other changes came between.

## What each rule was worth

| Rule | Outcome |
| --- | --- |
| `logOwnIn` | Deleted: half of the storm |
| `WriteOff` | Deleted with the ceiling that needed it |
| `calm`, which let more links join in | Deleted. A fixed cap of 12 links lost: 41-46 s in the herd against 34. Only links that have never answered are capped. |
| `judgeAnswer` | Deleting it took a 32 kbit/s line to 112 s, against a limit of 100. One flag that sends the rest through the window does the same work. |
| No spare pieces for an offered branch | Deleted: no difference |
| `outrun` | Kept. The herd does not need it, and the thin reader does. |
| Random wants near the front | Kept: 126 s against 88 without |
| The server's own pacing of history | Kept, so history is still paced at both ends. Without it a catch-up is 8% faster, but live frames on a 0.7 Mbit/s uplink wait 200-320 ms at the p99, and under 150 with it. |

The merge of `syncer` into the summaries, and one state in place of the engine's tests for being behind, were not built. `fetch` and `causal` grew.

## What lost

| Idea | Why |
| --- | --- |
| The same limit by loss on live flows, at the sender (427a259) | It cut a stream's drops on a short queue from 53% to 19% (real), but 40 small groups went from a mean stretch of 1.09 to 1.60. So a live stream still does not yield to TCP. |
| Draining all links when they lose more together | Reordering passed for loss, and `backlog.toml` went from 16 s to 20-22 |
| Ranking stragglers as history until the stream waits for them | `rush` at 400: p99 852 and 659 ms against 799 and 907, which is noise, for 30 lines |
| Spare pieces from the second try | The herd: 35 s against 34 |

Two other patches from the trials of a heal were kept: nine tenths of a burst for live frames, and keeping the allowance lifted. In those trials the second alone took `long-split` from 61 s to 21.5.
Alone it also sent 12 to 28 times the history into a short queue, so it needs the limit by loss.

## Mistakes on the way

A quarter of the least window rounded down to no pieces, so a bundle was asked for 39 times in vain. And the loss of an outage, which the node remembers for a thousand packets, held
a lone link's window at its least. Both were on main for under half an hour, and showed only in traces of single wants.
