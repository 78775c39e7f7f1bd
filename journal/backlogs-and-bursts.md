# Why a backlog or a burst slowed everybody

All figures are simulated, and waits are p99s in ms. The runs are chaotic: an unrelated change moves a small scenario by a fifth, and one drawn world by half.

**Problem.** At c643660 `landing.toml` refused up to 474 sends, with waits of up to 7.5 s, and `pile-up.toml` waited 900 ms where ee477e0 waited 460. We had blamed the
brake for both. A line a second, with the members' phases, what they fetched, and the carrier's bytes by kind of frame, showed five other causes.

## Outboxes were fetched from their ends

In `landing`, 15 s after the return, 142 of 150 members had left the stream, and made 100,000 requests a second. They were fetching the returning authors' 7,400 messages one by one,
while the carrier was publishing the same messages in bundles.

A neighbour's answer to `Sync` names the last message in its outbox. A member that had just woken fetched that, and then each one before it. It logged them, and so listed, offered and cited them.
Now an author serves no message that an answering crew has yet to publish. `Sync` waits for it as before, and gets it from the stream.

| `landing`, seeds 2 and 3 | Wait | Sends refused |
| --- | --- | --- |
| Before, seed 3 | 7,537 | 474 |
| Not served | 1,634 and 1,610 | 30 and 194 |
| Also not listed, even once published | 1,507 and 1,544 | 57 and 119 |

Not listing them was our first guess. It ended the collapse too, but everybody then walked one chain for 30 s, a message each round trip. It needs a set of IDs in memory, and was not kept.

## A backlog took its turn with new messages

Eighteen returning authors had eighteen turns in each bundle. They filled the stream up to the brake's limit, a lag of about 900 ms, and a full stream makes `Send` fail.
A hand-over now says that its message was written while the author was away. The rows build on "not served".

| Such messages | Wait | Sends refused |
| --- | --- | --- |
| Come last, and do not make the stream full | 1,192 and 1,581 | None |
| **Also take only a quarter of the room while the lag is over a third of the brake's limit** | **797 and 995** | None |
| Instead have a rate of their own, which follows the lag | 864 and 963 | None |
| As kept, and the brake ignores those authors' samples | 741 and 967 | None |

The second controller has six constants and gains nothing. From a start of 30 kB/s it made `returning-author` wait 0.8 to 3.9 s, since the author's new messages wait behind its old ones.

## Relays met a burst with their allowance

In `pile-up` the members that were stuck read 8,000 messages at once, and send 700 replies. ee477e0 had no such burst, only because its stuck members kept fetching each other's messages.
A relay lifted its allowance once the stream's *rate* was high, most of a second later. Its queue was then 500 ms long, and its children asked for what it was still sending.

| The allowance gives way | `pile-up` at 300, three seeds | Most upload in `peak` at 1,000, Mbit/s |
| --- | --- | --- |
| By the rate alone | 909, 956, 895 | 4.8, 4.8, 4.7 |
| Never; the replies come last, at a rate of their own | 2,580, 2,359, 1,008 | |
| To drain the relay's queue in 100 ms | 557, 477, 473 | 5.9, 5.8, 5.3 |
| In 200 ms | 692, 686, 674 | 5.9, 5.6, 5.6 |
| For a bundle of over 12 kB | 389, 377, 375 | 5.5, 4.8, 4.7 |
| **For a bundle of over 16 kB** | 394, 369, 394, with a queue rule that added nothing at 12 kB | 5.0, 4.8, 4.7 |

The same line took `large.toml` from 1,114-1,958 to 797-1,221 on six seeds, and with the rules below `headroom.toml` at 1,700 members from 1,278 to about 820.
That some relays have 200 ms of queue at the ordinary peak was news to us. We did not trace which.

## A lost ack cost two seedings

On a 2.4 Mbit/s carrier with radio outages, 49 kB of bundles took 184 kB of first copies. One outage took all four acks of a bundle. The carrier seeded it again, the relays held it already
and said nothing, and it seeded a third time. Relays now acknowledge those seeds, and every eighth piece.

## One full bundle made the stream full

With a round trip of 350 ms and a quarter lost, one lost hand-over holds up a bundle's worth of its author's messages. That bundle was full, so authors sent fewer copies, so more were lost.

| By itself | World 9324 | World 9301 | World 9312 |
| --- | --- | --- | --- |
| None | Over 1% refused (167) | 8,028, 50 refused | 2,036 |
| The acks | 3,850 | 12,386, 59 refused | 1,475 |
| Full only after a round trip and two gaps of full bundles | 231 refused | 7,160, 23 refused | 2,036 |
| Only unanswered messages count against spare copies | 4,260, 49 refused | 487 refused | 2,036 |
| **All three** | 4,784, 9 refused | 7,078 | 1,475 |

On 24 fresh worlds, none of which refused anything, the three made no difference: a geometric mean of 1.41 against 1.42. They are kept for the refusals.
With all of this page, `starved.toml` delivers 108 and 93 messages a second on two seeds, where it delivered 51 and 54.

## Large messages among small ones

An author publishes a message of over 4,640 bytes itself, and hands the small ones over. Each change takes a round trip, so one with several large messages in a round trip fell behind without end.

| It publishes all itself | Group 9371 | 9374 | 9354 | 9366 |
| --- | --- | --- | --- | --- |
| Never | 26,083 | 3,498 | 1,139 | 817 |
| For four trips after two large ones that close | 2,081 | 499 | 1,102 | 1,380 |
| For three times as long | 2,081 | 1,249 | 3,088 | 19,071 |
| **For four trips, and waits for no turn** | 2,081 | 499 | 1,020 | 756 |
| The same, but only once two large ones wait | 2,359 | 698 | 1,020 | 795 |

## A window that never recovered

A catch-up's window doubled only until the first queue, and then grew by a tenth each round trip. At 470 ms, one slow first answer held a 20 Mbit/s line to 100 kB/s for 14 s.
It now doubles whenever no queue shows. Group 9269 went from 4,522 to 1,602, and the catch-ups of `return`, `herd` and `rush` did not move.

## What lost

These were trials behind switches, and were not committed.

| Idea | Result |
| --- | --- |
| A busy server sends one bundle to only four askers at a time, or eight | A geometric mean of 1,500 and 1,440 against 1,511, on eight slow worlds |
| A carrier's cost grows with the square of its upload time, since weak carriers were in most slow traces | 1,923 against 1,490 on the same worlds. The first 10 s of `rush` at 500 did not move. |
| An author asks about its oldest message every 400 ms | It cured a stall that came from a new carrier stating a wait of 23 s. The stated wait was mended instead. |

## The run that did not come to rest

`landing`, seed 2, at 259555d lost 1,793 pairs. It was slow, and not stuck. After the collapse above, one former carrier was the only holder of 16 large bundles. Its 96 neighbours all fetched the lowest
from it at once, so each took about 12 s, and 10 were left when the run ended. The collapse is gone. A crowd at a single holder still shares its uplink in that way.
