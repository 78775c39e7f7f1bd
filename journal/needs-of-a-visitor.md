# When must a phone on a visit link?

A visit compared heads with the keepers, and did the rest of a link's work only where somebody had thought of it. Models acting as testers found ten cases at bd7c819
in which a phone that only visits went without a confirmed message, or left another member stuck, while its `Sync` succeeded.

## Options

| Option | Result |
| --- | --- |
| Every wake links | Cured seven of eleven cases on visits and holes (real, one run each). A phone that sleeps when `Sync` returns still has no link by then, and all wakes pay. |
| Teach the visit each mechanism | Not built. Each copy is a further place to forget something. Only given-up IDs and low branches went this way, since both are a fetch by name. |
| **One list of needs. Each makes the phone link at once, and holds its `Sync` briefly.** | All ten pass (real). A new need is a row in `proto/shared/linkplan`, and a line where it arises. |

The hold is 1.5 s and eight round trips, since a holder that stayed for 2 s had served the search. It ends when the need is met, and never fails the call.

## Needs that are never met

A need rests after each try, for a share of the time that it has been open. That is stored, and goes by the wall clock. A new subject, such as another leaver, begins afresh.

| Rest | Linked wakes of 144 on the first day, and on the second, for a vanished member (simulated) |
| --- | --- |
| Half its age | 12 or 13, and 1 or 2 |
| **An eighth** | 31 or 32, and 6 |

The first gave few tries to sleepers that can meet only by chance, as in a drawn seed with no introducer.

We feared that thousands of sleepers who all link would jam the mesh, and so keepers rationed shared needs to six visitors a second. That guess was wrong at this size.
The table has one channel in which 99 in 100 phones wake once a minute for 2 to 5 s, half of them cold. It shows the fifth minute of the trouble (simulated, one seed;
`go test ./lab/sim -run NeedsThatCannotBeMet -v -wakers N`). Each cell has the share of their time awake that sleepers have links, a keeper's Mbit/s, and how many of 48 messages the median sleeper lacks.

| Trouble | 400 phones, bd7c819 | 400, now | 3,000, now |
| --- | --- | --- | --- |
| None | 0%, 0.12, 0 | 2%, 0.12, 0 | 0%, 0.76, 0 |
| 5% vanish | 0%, 0.12, 0 | 2%, 0.12, 0 | 0%, 0.73, 0 |
| A hole that nobody can fill | 18%, 0.21, 0 | 100%, 0.26, 0 | 100%, 3.6, 0 |
| The keepers keep 30 s | 33%, 0.34, 25 | 88%, 0.28, 0 | 81%, 3.3, 0 |
| A full quota, ration of 6 a second | | 60%, 0.36, 6 | 13%, 2.2, 38 |
| A full quota, **ration of 32** | 7%, 0.06, 41 | 100%, 0.35, 0 | 51%, 3.4, 0 |

The runs of 3,000 are from before the rests were shortened and reports were stored. The hole's searches had not ended after five minutes. Once one has, about a tenth of wakes link after half a day (one phone, simulated). We did not try 20,000.

## What a wake costs

`pockets` with 600 phones for 8 minutes, in which a keeper dies (simulated). The second figure of each pair includes all the other changes since bd7c819.

| Seed | Small channels: p50, ms | p99 | Large channels: p99 | KB for a look | A keeper's Mbit/s |
| --- | --- | --- | --- | --- | --- |
| 101 | 128, 128 | 371, 592 | 612, 580 | 12.3, 13.5 | 0.246, 0.252 |
| 102 | 125, 127 | 355, 1,622 | 424, 503 | 9.8, 11.8 | 0.151, 0.155 |
| 103 | 127, 130 | 392, 1,548 | 551, 684 | 11.0, 12.7 | 0.186, 0.189 |

So two seeds miss the target of 1,200 ms. In seed 102, every hold that ran out in that time was for a member not known to have heard of the fleet. We did not find out why the keepers could not vouch for those.
The run covers only the minutes after the fleet is attached, when such a need has hardly begun to rest.

At first the p99 was 2,015 ms, and 1,982 in large channels. The keepers of a crowd have no roll, so they vouched for nobody. They now vouch for all, since such a channel needs an introducer anyway.

## Not cured

- A newcomer whose invite is older than the fleet, in a channel with no introducer, finds the others only when one of them links.
- A phone that is ended after each wake may never finish a long branch that only other brief wakers hold. It fetches from the top, and loses what is parked. Seeds 30 and 521 of `--brief` show that.
- Under a full quota that is never lifted, brief wakers pass messages on only when they are linked at the same moment.
