# Many heads, and side branches

All figures are simulated.

## Folds that bred

A message cites all its author's heads. The first design allowed 32, and had `Send` fold any more into
empty bundles, which were published like any other.

`headroom.toml` at 1,000 members never recovered from its first second. The 81 solo messages at the start of the
burst were 81 heads. Every author then folded, and each fold was a new head for everybody else until the
message that cited it came. Folds went from 974 a second to 7,155, while carried messages fell from 429.

| Option | Result |
| --- | --- |
| Raise the limit alone | Not built: 1,000 returning members would start the same loop |
| Folds with a shared key, so that equal ones merge | Not built: members' heads are rarely equal |
| **200 heads, and a fold is neither announced nor summarised before its message** (9fab2f0) | No folds at all there; p99 729 ms |

In a carried bundle a dep costs one byte, so a high limit is cheap. A message that cites a fold cannot be
carried, since the carrier could not get the fold. Its author publishes it.

## A herd

`herd.toml` at its full 400 members did not finish: after eight minutes on four cores it had reached 78 s of its 120, and
was slowing. A profile had 66% in the store's lookups, mostly for wants that came due and for the carrier's deps. The
guess, not checked, is that joiners' messages have heights from all over the history. Each then widens the range of heights
of the segment that holds it, until every lookup visits many segments. [herd.md](herd.md) has what was found later.

## After a split

The scenario was 32 members at 300 messages/s with a partition, the four top authors offline, and power cuts
that end with everybody's. Catch-up took 80-95 s, at 21 requests for each bundle. Counting requests by kind
each second showed three causes.

1. A bundle cites the previous message of each of its authors. Those were fetched one by one, down each
   author's chain, and then announced to others: 8,000 a second.
2. Neighbours serve such requests before history, so the ordered catch-up starved.
3. A side branch was fetched from its tip. Nobody could deliver it until the foot came, so nobody but
   its author could list it.

| Change | Catch-up p99 after the power cuts, s |
| --- | --- |
| At first | 80-95 |
| Wait a second before asking for a bundle's lower cites, and ration requests out of order | over 30 |
| A server says "inside that bundle" instead, and solos are rationed (8acfb1a) | 17-28, three seeds |
| That, and ask only known holders for a side branch | 31-54: everybody queued at the one holder |
| **That, and list down to the foot first; a member that loses the network in a stream keeps its messages for the carrier** (612f1a6) | 4-19, three seeds |

The second and fourth rows were never committed. What remained was slow because heights jump by the length of
an author's chain, so limits that counted heights misjudged a channel with a few very busy authors.
[overload.md](overload.md) goes on from there.
