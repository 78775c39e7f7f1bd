# Joiners of a new kept channel compared logs ten times over

All figures are simulated: the packets that the mean member sends when 100 join a channel with keepers at once, on twelve seeds.

`TestJoiningAKeptChannelTakesFewPacketsAndSyncs` allows 200, and failed once members began to ask their keepers before linking.

| | Packets |
| --- | --- |
| aa13b6f9 | 145-178 |
| Members ask their keepers first | 160-256; nine seeds over 200 |
| And the fix | 157-178 |

The new calls were not the cost. A count by kind of frame showed six times as many summaries. A member that nobody can vouch for repeats its comparison for 10 s, if it seems to be among a few members that are all there.
It judged that by its links, and in a kept channel it has few links however many members there are.

Before, the founder linked to a keeper so early that the two were the whole channel, so they could vouch for all later joiners. One more round trip lost that race. A launch, in which thousands join at once, would lose it too.

A kept channel now goes by its census. With over eight members, a joiner that nobody vouches for waits out the 10 s without repeating. An app's `Sync` is not affected.

Two guesses changed nothing: not repeating while keepers vouch for the member (a joiner has not asked them yet), and not repeating once the list of members has become too long to keep (that comes too late).
