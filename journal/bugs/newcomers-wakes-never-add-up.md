# A newcomer's short wakes never added up

- **Found by** seeds 91740246 and 91740029 of `skein-lab fuzz --brief --tunnels`. All figures are simulated.
- **How it showed.** Phones behind a tunnel, with a round trip of up to 380 ms, heavy loss and wakes of 2 to 4 s, still lacked messages after 40 minutes. Most wakes were cold starts.

## Causes

We expected two causes, [from an earlier trace](copies-of-hellos-stall-a-tunnel.md), and found four. Each showed only once the one before was fixed.

1. **Choosing a start from now took links, and stored nothing until it ended.** Of 184 downloads of a cut in seed 91740246, 160 were cut off by a sleep.
2. **Learning the fleet stored nothing either.** It took a link, three frames, a handshake and a call.
3. **A member whose join had not ended linked at once in every wake.** A tunnel delivers in order, so each lost packet of those links held up the keepers' answers. Only neighbours end a join, so this never stopped.
4. **A visitor gave its keepers up after 750 ms, and its tunnel opened after 1.1 s.** It then linked, with the same effect. This was behind 598 of the 820 times that a phone left a visit in that seed.

Our wrong guess was that seed 91740029 needed fewer calls for a loan. Its phone was still joining too, and the loan's calls are unchanged. The fix for a keeper that wrongly stayed busy made no difference to it.

## Fixes

1. A newcomer asks the keepers for their cuts, in one call. The keeper counts back from the request's arrival, so a slow request would move the start past the join. The newcomer therefore adds 4 s to the age that it names, and discards an answer that took longer.
   Neighbours date a join more closely, so they get the first 5 s after the newcomer has learned of the fleet.
2. A newcomer stores the keepers that a neighbour has named, and its next run calls them with no link. A keeper names them in its first word.
3. A newcomer that wakes catches up through its keepers, and only then links to end its join.
4. A member that has no link yet goes back to its visit when its tunnel opens. In one wake of four it does not, since waiting again for a dead fleet could take every short wake.

| Deliveries that never happened | Before | Fix 1, and the storing of fix 2 | And fix 3, and the keeper's first word | And fix 4 |
| --- | --- | --- | --- | --- |
| Seed 91740246 | 24 | 5 | 4 | 0 |
| Seed 91740029 | 15 | 25 | 0 | 0 |

Any change draws a run anew, and these two seeds guided the fixes, so the table flatters them. The fixes were measured only in this order, and not each alone.
Seed 91740168 passes too now, perhaps by chance. Seed 91740219 still fails.

## Rejected, by argument

- **Skip nothing after some wakes without a start.** That is safe, but the phone with the worst line would fetch the whole history.
- **Store each step of the choice over links.** A download would still need a link, a summary and a round trip in one wake, in a tunnel that the links have filled.
- **Store a named keeper among those of the invite.** In an owned channel the invite's word lets a fleet in, and a neighbour's must not.

## Tests and costs

Each of these tests was seen to fail with its fix taken out: `TestKeepersGiveAStartFromNowWithNoLink` (also without the check for a late answer), `TestANewcomerRemembersWhichKeepersANeighbourNamed`,
`TestANewcomerThatWakesCatchesUpBeforeItLinks` and `TestAVisitGoesOnOnceASlowTunnelHasOpened`. Both seeds are in `TestSeedsThatHaveStrandedBriefSleepersInTunnels`.

A start from keepers brings up to 4 s of messages from before the join. If the fleet was attached after the join, its keepers vouch for nothing, and the newcomer fetches the history although a neighbour might have spared it that.
A keeper's first word on each link is about 120 bytes longer. With a dead fleet, three of four wakes with a slow tunnel link later than before; that was not measured.

## It was taken out for a while, and came back with the feed

Before the feed, with the four fixes, seeds 50084 and 56001683 of `fuzz --brief` end with 811 and 409 deliveries lacking. Without them they settle after 1,968 and 1,286 s. Both seeds are known to be sensitive to timing.

| Variant | 50084 | 56001683 | 91740246 | 91740029 |
| --- | --- | --- | --- | --- |
| All four fixes | Fails | Fails | Passes | Passes |
| Without fix 3 | No loss, but unsettled at the limit | Passes | Fails | Fails |
| Without the storing of fix 2 | No loss, but unsettled at the limit | Passes | Fails | Passes |
| Fix 3 only in a tunnel | No loss, but unsettled at the limit | Passes | Passes | Passes |

The last variant passes, but only just, and we have not traced why. One suspect is that a newcomer whose visit never catches up, because its keepers have trimmed the history, now never links to end its join.

With the feed and all four fixes, all four seeds passed, so the fixes are in.
