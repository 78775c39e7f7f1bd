# What does joining a channel cost, and which of that is needless?

## The problem

Joining took over half of the simulator's CPU time in `kestrel.toml`. On real machines with 1,680 phones to eight cores, it saturated them for 70 s.

All figures below are simulated. The scenario has 800 phones in one channel of 700 and thirteen of 3 to 150, who start within 30 s. A private build
counted each phone's packets by their first frame, and its syncs.

| Packets a phone in the first 40 s, with keepers | Before | With no rehearsal |
| --- | --- | --- |
| Steps of walks | 842 | 58 |
| Orders | 703 | 0 |
| Notices | 561 | 193 |
| Hellos and welcomes | 178 | 40 |
| Others | 711 | 154 |
| **All** | **2,995** | **445** |
| Syncs | 256 | 110 |
| The whole run, in CPU seconds | 41 | 9 |

## A kept channel does not rehearse

A [rehearsal](starting-ready.md) finds some 40 links so that a later stream starts quickly. But channels have keepers because their members sleep, and a
dormant link to a sleeper is of no use. So those channels now find their links when a stream starts. From 1,500 members the links stand, as before.

The price is paid by a kept channel whose members are all awake, and which goes from silence to 300 messages a second. `sudden.toml` with keepers, at 200 members, on seeds 1 to 3:

| p99 wait, ms | With a rehearsal | Without |
| --- | --- | --- |
| First second | 450, 573, 606 | 720, 983, 606 |
| Second second | 278, 286, 360 | 573, 770, 483 |
| Third second | 270, 262, 270 | 303, 401, 286 |

## What lost, in channels with no keepers

| Idea | Packets a phone | Verdict |
| --- | --- | --- |
| Unchanged | 2,869 | |
| Plan orders every 300 ms in a silent channel, not every 20 | 2,781 | No less CPU. I had taken plans, a fifth of the time, for the cause of the orders. |
| That, and pass on small changes of the census after 2 s, not 0.4 | 2,624 | No less CPU, and a channel would learn later that it has reached 1,500. |

A member rehearses again whenever its channel has doubled, so in one that fills within 30 s everybody rehearses all the while.
[The patch](cost-of-joining.patch) skips those repeats. `sudden.toml` at 400 members, who join within 30 s, on seeds 4 to 9:

| | Most links up, a phone | Packets a phone | p99 of the stream's first second, ms |
| --- | --- | --- | --- |
| Unchanged | 34-39 | 1,866-2,222 | 450-606, mean 525 |
| No repeat within 30 s | 22-23 | 1,700-1,823 | 475-802, mean 630 |
| That, and a rehearsal of 5 s | 15-16 | 1,486-1,572 | 573-720, mean 647 |

I expected a fifth off the simulator's largest heap. In a fortieth of `kestrel.toml` it fell from 1,770 to 1,690 MB, since surplus links are closed at five a second
and tables keep their room until few links are left. That did not pay for the slower start.

## Sparing the keepers

On real machines, 54,400 phones that joined within 30 s overloaded three keepers for good. Sessions were the first cause. But a phone whose `AttachFleet` hung did not
yet count its channel as kept, and so rehearsed. It now does from the call.

Two thirds of the packets that a joiner sent to keepers were the mesh's. Each row adds to the one above, on one seed. The waits of three seeds did not change.

| Change | Packets to keepers, a phone |
| --- | --- |
| None | 99 |
| With an introducer, a phone does not dial its three keepers | 85 |
| Small changes of the census travel after 10 s | 76 |
| A quiet newcomer takes its links from rosters, and does not walk | 53 |

In the end a phone dials one keeper all the same, since a keeper may use other introducers.

With 2,000 phones and keepers that take 2 ms a packet, the offered load was six times what they could read. It fell under their capacity within 20 s of the last join.
With a channel of over 1,500, whose crew they are, it took about 70 s. Dialling as sparingly as a settled member does, and not telling keepers of their own list, saved
another 15% and was not kept.

## Storing the roll

Each member that a joiner met cost a write of the settings, with four syncs. A new name is in the roll's note at once, so only its address needs the settings.
Gathering those for 10 s took a joiner of a channel of 100 from 65 syncs to 46 with keepers, and from 206 to 87 without.

It is on only with keepers. Without them it drew `TestAuthorsSendFewerCopiesWhenNoDownlinkTakesThemAll` anew, which then failed. That story fails on 3 seeds of 30 before the
change and on 2 after: the carrier's downlink is all but full. Once that is cured, `takeRoll` can gather in all channels. One story of damage must then empty the journal first.
