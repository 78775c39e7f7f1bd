# Joining from now

This design was replaced: see [forgetting](forgetting.md).

## The problem

The first form put a newcomer's floor at the channel's top: every ID below it counted as delivered. The
independent check found that this lost new messages, silently. A height says how far the author had come,
not when it wrote. A second newcomer who sent before catching up wrote at height 1, and under faults
27 messages by three authors who were merely behind never reached the member. Its status showed no skip.

## Options

None but the last was built.

- Tell late messages from history exactly. "History" is the ancestors of the heads at the join, and to know
  those is to fetch them, or at least all their IDs.
- Ask neighbours whether they logged a message before or after those heads. A neighbour that has itself
  caught up since logs by height, and would answer wrongly. It also needs a new frame and a stored verdict.
- Fetch everything and only hide it. Exact, but a newcomer to a large channel would wait for all its history.
- Fetch and hide a margin of 4,096 heights, and count what falls under it.

## The choice

The margin. It is exact in any channel with a shorter history, and for any author less than that far behind:
over a minute at the peak rate. It costs a few MB at the join. What remains is an author that is further
behind, which the member cannot order against history that it does not have. Those are counted when they are
pushed, when a neighbour has one as a head, or when a new bundle cites one.

This is a known limit, and docs/api.md says so: a member that joins from now is promised less than the others.
