# Members whose DNS answers differ

At `ee477e0` a channel ranked the *addresses* of its introducers, registered with three, and took rosters from the first. DNS64
adds an address to every name, so two members ranked different lists. With real processes, eight named introducers and one member
that also got IPv6 answers, 18 of 60 channels had no link after 30 s, while every introducer showed as reachable.

Ranking the entries as written cures that case, but not the kind. A name may lead to another server in another region, fail to
resolve, or be blocked. Then two members again have different first introducers. The mesh's test has all three cases, with two members on
each side who join together, so that nobody is lonely for long.

| Design | Result, simulated at 15% loss |
| --- | --- |
| A lonely member asks every introducer | Not built. Two members on each side are not lonely, and stay apart. |
| The eldest member at an introducer takes its anchor from the first other one that lists an older member | Built, and never committed. It failed on most of 30 seeds when only one name of eight was common to both sides. |
| The eldest member links to the older members at *every* other introducer | All of 100 seeds, within 30 s. Real processes: 0 of 60 channels without a link. |

The second design was a wrong guess: it assumed that one order of registration holds at all introducers. Members that join together
arrive in different orders, so the eldest found an "older" member of its own side, and looked no further.

The survey costs one roster from each introducer, for one member of a channel. Where all members use the same introducers it seldom
names anybody. The limit of six introducers went, since it counted addresses.

What remains: a member behind NAT that has neighbours does not keep its mapping to a reserve introducer open. If that is the only
introducer that two groups have in common, and the later group arrives over 30 s afterwards, the call cannot reach the earlier one.
