# Who sends a busy channel's backlog to its sleepers?

In `kestrel-asleep`, about 200 sleepers a second wake to write in the largest channel, and each lacks up to 4.8 MB. That is up to 6 Gbit/s, and 2 more for the stream to those that are awake. Its keepers have 3.
Small runs failed already. At 400 members the p99 wait was 8.0 s, with the keepers at 820 to 960 Mbit/s (simulated). On real machines that size had not recovered 80 s after the load.

There were three causes, each with its own cure.

1. **A keeper spread each visitor's message alone.** Such a message is as low as its author's log, so it is a head that a later message must cite, and a fetch by height cannot share thousands of them out.
   Now the keeper hands it to the crew, and logs it when it comes back. It keeps no state for that: if the crew fails, the visitor deposits again after 500 ms.
2. **Only keepers sent backlogs.** Now a keeper has an allowance, and beyond it introduces visitors to helpers.
3. **A watch is a poor way to follow a stream.** Each answer waits for its lost segments before the next is asked for. With idle keepers, visitors had a p50 of 640 to 780 ms where the mesh had 160. Now a visitor joins the mesh once it has caught up.

## Choices

| Choice | Why, and what lost |
| --- | --- |
| "Busy" is the only signal | Always using helpers would slow a small group, whose keepers are idle and have a hundred times a phone's uplink. Queueing fetches at the keeper would leave pages there that helpers could have sent. Both were dropped on paper. |
| An offer is a call that waits at a keeper | The session keeps the helper's NAT open and shows the keeper its address. So phones behind NAT can help, and they are four in five. |
| A helper offers again when it has room | The load then follows the capacity, and the keeper counts nothing. |
| Visitors that have caught up help before members of the mesh | Their uplinks are idle, and their number grows with the demand. |
| Half the allowance is kept for apps that wait in `Sync` | Those are a tenth of the wakes, and somebody is looking at the screen. |
| Keepers still name what a look waits for, and make every third pass alone | A helper that lies, lags or has holes then costs only time. |

Two wrong guesses, both caught by scripted tests. A keeper whose rest had ended came before the helpers, so the last page went round three busy keepers for a minute.
And "the keepers repeat a pass that has brought nothing" let a helper with holes bring one bundle a pass, for 52 s.

## Figures

The model has a tenth of the members, wakes and keepers' bandwidth, and the whole stream in bytes: 2,000 members, 60 messages of 1,100 bytes a second, 100 Mbit/s a keeper (simulated, seed 1, 76 wakes).

| | Wait, p50 / p99 in ms | Wake, p50 / worst | Confirm, p99 | Keepers' peak, Mbit/s |
| --- | --- | --- | --- | --- |
| Before | We ended the run after 6 minutes, three times what the next took to get that far | | | |
| Cures 1 and 2 | 233 / 3,711 | 1,499 / 3,920 | 411 | 80 |
| All three | 229 / 487 | 1,786 / 5,208 | 467 | 100 |

Cure 1 by itself shows where the keepers are never busy. At 200 members and 300 messages a second they sent at most 94 Mbit/s, and the p99 wait was 1,794 ms.

We had expected that 170 joins a second would ruin the mesh, and had designed a watch at a helper, with erasure coding. The one-line trial of joining made that needless.
A burst alone must not count as a stream, or a pasted announcement would send all whom it wakes into the mesh.

## When the crew is slow

On overloaded real machines the carrier's bundles came late, every deposit fell back to being spread alone by three keepers, and the channel never recovered from its thousands of heads.
So a keeper now packs those messages itself, 100 ms after the seat before it. A visitor of a busy channel stays with keepers that are only slow, and joins the mesh only once its message is kept.

| Simulated, all three changes together | Before | After |
| --- | --- | --- |
| 200 members, 300 messages a second: p99 wait on two seeds | 440 and 604 ms | 407 and 493 ms |
| 300 members with 600 µs a packet, and keepers with 200: p99 wait | 24.3 s | 22.7 s |
| The worst of its three wakes | 7.3 s | 18.6 s |
| 200 members with 4 ms a packet: pairs still out 35 s after the load | 40,466 | 32,662 |

So this removes one source of heads, and does not cure the collapse. In the last row a phone cannot handle the mesh's packets at all. Holding its own messages back for its first second in the mesh gave 35,082, and was not kept.
Not tried: leaving such a phone on its watch, which takes far fewer packets, for as long as the keepers are not busy.

## Passes that deepened for nothing

The models' p99.9 was about 5 s. Sorting the slow deliveries by phone showed single visitors that got next to nothing for up to 14 s, with five idle helpers each.

A long look asks the keepers again, and hears of newer heads. The pass for those counted as a sign that the last had missed a branch, so it went eight times deeper.
The third shunned helpers, and the fourth compared the whole log with busy keepers, a page every 1.5 s. The slower a catch-up, the surer this was to strike.
A pass now deepens only if something is lacking that the last one should have brought.

| 700 members, 35 Mbit/s a keeper, one keeper killed (simulated, seed 2) | Before | After |
| --- | --- | --- |
| Wait, p99 / p99.9 / worst, in ms | 610 / 5,784 / 13,769 | 479 / 1,176 / 2,577 |

Five sixths of the waits that are still over 500 ms fall in a phone's first second after it has caught up. It then still lacks what was sent during its catch-up, and has no links yet.
Joining the mesh earlier would hide that second, but would bring in members that are behind, and was not tried.
