# How does a crowd join a kept channel without a storm?

## The problem

In [a real run](real-machines-with-the-feed.md), 57,000 phones took 11 s each to join, at the median. A newcomer called its introducers, linked to other newcomers and to a keeper, and
in a large channel left the mesh again seconds later. Only neighbours could end its join.

## The design

A newcomer [asks its keepers first](../docs/mirrors.md#joining-through-the-keepers), and holds its mesh back meanwhile. A keeper says yes if it has ended its own join, the members are
too many to list, and there is room. The newcomer then follows, and the end of its first look ends its join. It stores the guide, so it finds the others if the keepers die.

Members of smaller channels still link, since confirmations and departures there rest on knowing everybody. So do the first hundred of each large channel.

| Change, one run each | What it gained by itself |
| --- | --- |
| Keepers end the join | Simulated, a channel of 1,800: 205 packets a phone fell to 74, with the next row. In a mix like Kestrel's, 273 packets fell to 146, and 66 syncs to 46. |
| One walk, not three, to find out whether a phone is public | Simulated, channels of 3 to 150: 173 packets fell to 128, and 47 syncs to 41. With all keepers dead, the p99 wait was 10.2 s against 11.4. |
| A changing guide is stored once a minute | Simulated, 5,000 members and 21 keepers: 63 syncs fell to 28. Each new mirror had cost every follower a write. |
| A keeper counts a crowd's newcomer when it asks | Real, 1,800 phones: 1,311 of 2,548 joins needed no link, against 1,150. |
| A hello says whether its sender has the fleet | Real, 150 phones with no introducer: 125 follow. The case asks for over 50, and had failed. |

| Real, 1,800 phones that join within 10 s, on four cores and a disk in memory | Before | After |
| --- | --- | --- |
| Time to `Synced`, p50 / p90, s | 10.6 / 11.1 | 0.5 / 1.4 |
| CPU seconds in the first 40 s | 86 | 57 |

That table includes [following beside links](following-beside-links.md), which lets keepers vouch for a small channel's newcomer after 1 s.
A pair of runs on a real disk, with the cores saturated by other work too, went the other way: a median of 13.8 s before and 25.2 s after. The second run spent 22 s more in creating files,
perhaps because the first had just deleted its own. We did not repeat that pair. **So the gain is not shown for a machine that is saturated.**

## What lost

| Idea | Result |
| --- | --- |
| No walk at all | 92 packets, but phones then link almost only to keepers. With the keepers dead, the p99 was 13.0 s. |
| Gather addresses and seats into the roll's delayed write | 41.0 syncs fell to 40.4. |
| That, and store no first try of a need | 38.8 |
| Count newcomers in small channels too | No further gain (1,318), and it drew the story of a kept jam anew, which then took 75 s against its limit of 70. |

A newcomer that enters now takes about 22 packets and 22 syncs. Five syncs make its folder, five its channel's files, and twelve are three writes of the settings, which are kept in two files.
Fewer would need the settings to go through the journal.

## 400,000 phones on 30 keepers

There the median join took 13 s, p90 was 42 s, and 9,810 phones did not finish. With 57,000 on four keepers the median had been 1.2 s. This is what the keepers' counters and three machines' profiles show.
[A later entry](join-storms.md) reproduces it, and says what came of the four ideas below.

| For each phone, since the start | 30 s | 60 s | 108 s |
| --- | --- | --- | --- |
| Full handshakes | 3.3 | 5.5 | 8.1 |
| Resumed ones | 0.6 | 2.0 | 4.1 |
| Packets that keepers turned away | 26 | 43 | 47 |

- **The keepers were short of handshakes.** With four keepers, a phone's channels share them. With 30, each of its 1.6 channels has three of its own, so it needs about 4.5 full handshakes, and one more for each mirror.
  That is 60,000 for each keeper, offered within 30 s. The median keeper's best rate was 2,000 a second, and the slowest made 300 to 500 for its first half minute. So no join storm there could have been quick.
- **Slow keepers then stopped serving.** Twenty of the 30 had seats that were not ready, until between 16 and 107 s. Such a seat refuses looks, and its refusal counts as a no to a newcomer.
- **Newcomers do fall back to links:** after two such refusals, or after 10 s in a keeper's line. The mesh took about a tenth of the phones' CPU. We have no count of how many fell back.
- **Phones made hellos in vain.** Making them took a tenth of the phones' CPU, over four times what reading welcomes took. A caller that waits its turn makes a new hello whenever its calls have changed.
  We did not find out how many of the 3.6 further full handshakes were for mirrors, and how many replaced sessions that were given up.

What to try, in this order:

1. Ask two seats, and the third only if one is slow. A newcomer's question, ticket and look all go to three, and it needs two.
2. Keep a hello while its caller waits in line.
3. Keep a newcomer waiting for as long as its keepers say when to come back, and do not count `Opening` as a no.
4. Find out why keepers under a storm of hellos lose touch with their siblings.
