# Catching up

## The problem

A member that returns after ten minutes is owed 180,000 messages, about 41 MB, within 20 s. Its downlink carries
30 Mbit/s and loses 15% after that, so the bytes alone take about 15 s. There is little room for waste, and
none for idling.

All figures are simulated unless marked, seed 1, and single runs. The first column is the sweep as first
written (f8eb661 and just before), and the second is 77303a0.

| Case | First | Now |
| --- | --- | --- |
| `backlog.toml` | 24.7 s | 17.9 s at 5051d27; real processes 19.3 s |
| `return.toml` | not run | 18.2 s at 5051d27 |
| The same history, all solo bundles | 68 s; at f8eb661 not done after 175 s | 34 s |
| One server on a 1 Gbit/s LAN | not done after 155 s | 15 s |
| `village.toml`, worst pause | 7.8 s | 0.9 to 1.2 s on five seeds, near 5051d27 |
| 90,000 messages piled behind one gap | stalled | 5.6 s at 7f14239 |

## What each change was for

**Servers queue requests, instead of dropping them.** A server that dropped what exceeded its rate gave the asker
no signal, since loss must not count as congestion. With one server, nine requests in ten were dropped. Now they
wait up to 120 ms, and the asker's window sees the wait (afc02ce).

**The window follows a low estimate of delay.** The mean counted one slow server, or the asker's own burst, as a
full link. It also took each link's least round trip from a guess that could be 100 ms too low, which pinned the
window at its minimum for good. Each server's quickest answer is now the base.

**Messages inside bundles are not fetched alone.** A bundle cites its authors' earlier messages. A member with a
gap took each for a missing bundle, fetched it, checked it again and made it a head. With 25 of 100 members stuck
for 30 s, that was 139 MB of repair and 3,295 evictions; leaving them to their bundles gave 35 MB and none.
My first rule, to wait whenever a parked bundle holds the message, was wrong. A carrier may copy a solo
message into a bundle that also depends on it, and the member then waited seconds for itself. Only a neighbour
knows, so it answers with the bundle's name (8acfb1a, e1b6ba9).

**Spare bytes only for stragglers.** Everything fetched after a lost bundle waits for it, in memory. Spare pieces
from the first retry on, with a second server from the second, sent 55 MB. Waiting one try longer for each sends
51 to 53 MB. The last few bundles of a sweep get both at once.

**A pause was measured as a round trip.** I took slow recovery from a pause for a poor choice of servers, since in
a quiet channel most summaries are 30 s old, and rewrote that choice (b6cd225). The worst case did not move. A
trace showed timeouts of 2 to 5 s: timestamps that had waited in the socket had become round trips. Ignoring a leap
for its first second (e1b6ba9) brought the median from 2.2 s to 0.6 s.

**The new choice of lister lost.** b6cd225 also chose whom to ask for a listing by the same costs as servers. Under a
member that publishes at its limit, the slowest honest message over six rates took 3.7 to 12.7 s, against 1.6 to
2.6 s before. Four variants of it stayed over 3 s in most runs. The first rule came back (5051d27), at 1.8 to 3.1 s, with no loss
after a pause. I did not find out exactly why.

**Live bundles no longer fill the parking.** In a herd, a minute of live bundles filled it, and history was
evicted just before its turn. The last few thousand heights then came one round trip at a time (77303a0).

**A long catch-up is not sent back for a side branch.** In `herd.toml` cut to 50 members, newcomers' own messages have
low heights. One such cite sent a sweep back to height 0, where it listed what it had, ran out of patience, and
began again. The median catch-up took 71 s and the worst 144 s. A sweep that has delivered something in the last 9 s now stays
its course: 71 s and 73 s. My first two fixes rested on a wrong reading of the trace. One changed nothing, and the
other, which also dropped more live bundles, left members unfinished at the end of the run.

**A made-up height holds nothing back.** A sweep lists at most 65,536 heights above the member's top, counts only
what most neighbours claim, and rests after delivering nothing.

## What was still slow

[herd.md](herd.md) takes up all three.

An all-solo history takes 34 s. About 5,000 solo bundles fit the memory set aside for those that wait, and the unluckiest of
5,000 takes five tries, about a second. More memory or more copies would each buy a part of that.

In that herd the p99 wait is 10.8 s, against an aim of 1 s; it was 6 s before the last change. The late seconds are those in
which the newcomers finish. My reading is that one which has the backlog counts as live while it still has a minute of the stream to fetch,
and that all then release what they wrote meanwhile. I did not separate the two, nor run the full 400 members.

In `village.toml` the worst catch-up after a kill is about 4 s on two seeds of eight, against 1.1 to 2.6 s on the rest. Traces
showed no late link and no overdue request. The cause is not known.

## After an outage

In `field.toml` the p99 is decided by outages of about 0.8 s. That was a few bundles too short to count as falling
behind, so the gap was walked down one cite at a time: a median of 550 ms to be up to date, against 290 after a
longer outage. Now the first stripe after a silence starts a listing, and the median is 230. At 400 members the mean p99 over
ten seeds fell from 1,727 ms to 1,650, and to between 1,603 and 1,664 with the listing asked of two neighbours that are
relaying, by the details. Spare pieces from the first request, and preferring such neighbours as servers, gained nothing.
