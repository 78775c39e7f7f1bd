# Citing what lies under the floor

This design was replaced: see [forgetting](forgetting.md).

## The problem

A member that keeps only recent history treats all under its floor as delivered. The independent check, on real
processes, found one that was never heard again. It had delivered a message B whose dep A lay under its floor. Only A's
author ever had A, and that disk was then lost. All that the member wrote cited B, so members with the whole history
parked it for ever. That breaks "whoever cites holds", and the promise that a saved message reaches everyone.

A story shows the same in 0.3 s. There is a second way in: B is parked, rightly, and the floor then rises over A.

## Options

| Option | Why not |
| --- | --- |
| Never deliver a bundle that cites under the floor | Every bundle at the floor does. A member that joins from now would get nothing. |
| Take a cite or a summary from another member as proof | It must be carried down through parked bundles and through catch-up, and a relay may not have delivered what it relays. |
| Fetch A as well | The store takes nothing under its floor, and A has deps too. |
| **Keep B parked until another member gives a receipt for it** | Chosen |

Only the last was built. A receipt already means "delivered and on disk", so it needs no new frame. The check sits
at the one place where bundles are delivered, so it covers both ways in. It costs a round trip for each
such bundle, and nothing for a member with no floor. A carrier with a floor no longer carries a message with a dep under it.

The first version went by the neighbours of the moment. The check then took the member offline for 15 s: with no
neighbour left that kept so much, it delivered B after all. A member now remembers the two former neighbours that kept most.

## What remains

A member asks only if a neighbour keeps history that low, or did so before the member was cut off. If all its neighbours
have trimmed it, it delivers at once, since they would otherwise wait for each other. So it does if it has met nobody
but the publisher since it started. A member that keeps everything can then still be blocked, if A's only disk is lost.
