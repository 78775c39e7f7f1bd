# How does Sync find the only running member that holds a message?

## The problem

With no [witness](witnesses.md), `Sync` dials absent members for 10 s and then succeeds. A member knows at most 48 others, and a roster names eight.
The introducer counts a member as awake for 30 s after its last keep-alive, so just after many have gone, rosters name the dead.

A story showed it on one seed of four: 117 of 120 members are cut off, two restart, and one that ran all along has a message. `sync/finds_lone_holder` shows it on 100 real nodes, where the holder joined after the two fell asleep.

## The options

| Option | Why not |
| --- | --- |
| Wait 40 s in a large channel, until the introducer has noticed | Every `Sync` among phones that only wake would take that long, and a roster would still have to draw the holder. Argued. |
| Dial more rosters' members | It takes about as many dials as the channel has members. Argued. |
| Keep-alives more often | Every idle phone pays for a rare event. Argued. |
| The introducer finds out on demand (chosen) | |

Only the introducer can reach every member through its NAT. So after a second with no witness, `Sync` asks it for a *muster* each second, eight times, and again from its first link on.
The introducer names members that it has heard in the last 3 s, with those that have been there for a while apart. If it has fewer than four of those, it *hails* the rest with one byte, which each answers with a keep-alive.

Three bounds keep that cheap. One pass over a channel serves all who ask in half a second. A silent client gets six hails in all. And a member is named to four askers a pass, so a crowd does not fall on one phone.
The 10 s, and what counts as proof, are as they were.

## Results

Real, three runs each, alternately: both syncs lacked the message in every run before, and had it in every run after.

Simulated, 120 members with 10-20% loss. The runs before were stopped early for want of CPU.

| Behind NAT | That restart | The holder's time in the channel | Syncs without it, before | After | Longest `Sync`, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| None | 2 | 6 s | 1 of 20 | 0 of 40 | 36 s | 12 s |
| 90% | 2 | 6 s | 2 of 20 | 0 of 40 | 36 s | 12 s |
| 90% | 2 | 2 minutes | 1 of 3 | 0 of 40 | 40 s | 7.7 s |
| 90% | 21 | 2 minutes | 1 of 6 | 0 of 40 | 14 s | 7.7 s |

The first version asked only once the member had a link, since `Sync` cannot end before. That alone gave no wrong answer in 135 runs, but left the longest waits at 36 to 40 s.
Asking before the first link, if a roster has shown anybody awake, gave the times above.

## A wrong guess

`TestAllPhonesThatWakeTogetherCanSummonTheServer` then failed, and I blamed the musters' further links. But the old code took 4.7 to 4.9 s of the 5 that it allows.
A server answered 200 hellos at once and remembered only the last 64 handshakes, so the other phones held dead links for seconds. It now remembers 200, and all 192 phones are linked after 0.8 to 1.9 s (simulated, eight seeds).

## What is left

- With no introducer, or one that the holder does not use, a member can dial only those that it knows of.
- `Status.Synced` asks for no musters by itself, for the reason in [witnesses.md](witnesses.md). An app that needs the answer calls `Sync`.
- A holder that no packet reaches for those seconds is passed over. No bounded wait can tell it from a dead one.
- A member of a channel can make the introducer wake the others' radios every 3 s. It could do so by writing, too.
