# Members that woke briefly together gave up a message that one of them held

- **Found by** a model that [read the changes to the search](../check-of-late-changes-to-the-feed.md). The figures are from scripted members of `internal/proto/member/history`, unless they name a seed. None is from real nodes.
- **How it showed.** Eight members form a chain at 20% loss, with no keeper. All are linked for a moment every 20 s. The first searches for a message that the last holds, and gives it up.

| Runs of 100 that gave the ID up, or reported it with no word of its holder | Stays of 0.9 s | 1.4 s | 2 s | 3.5 s |
| --- | --- | --- | --- | --- |
| The links end in each break | 10 | 0 | 0 | 0 |
| The processes are killed | 27 | 0 | 0 | 0 |
| The processes are frozen, and the links outlast that | 100 | 96 | 0 | 0 |
| The links end, and come back one by one within 0.5 s | 73 | 1 | 0 | Not run |
| Any of those, with the fix | 0 | 0 | 0 | 0 |

## Three causes

1. **The time to cross the channel shrank with no proof.** A search ends with 3 s in which a claim can come back. Each stay that cut those off took a quarter off them, down to 0.3 s. That is safe beside a keeper, which stays in the search and hears every claim. Without one it was a timer in place of an answer.
2. **A freeze counted as searching.** The links of a frozen process do not end, so the search never learnt of the break. It ended after two stays. Nobody had tried this case before.
3. **A claim could be forgotten.** After a break, the next round renews the search, which voids a claim. A review that came after that round never saw the claim, and the stored wait went on. We found this by reading, and did not measure it alone.

## The fix

With no keeper among its neighbours, a member now shortens those 3 s only after a *sweep* in the same stay has found no holder. A sweep is the echo algorithm: each member asks its other neighbours, and answers once they all have.
One frame asks about 32 IDs. A member sweeps only after a stay has cut off the end of a search, so a member that stays awake, or has a keeper beside it, never begins one.
A freeze now ends a stay, unless a keeper is a neighbour. A claim resets the wait when it arrives.

| Option | Result |
| --- | --- |
| Shorten nothing without a keeper | Not built. Members whose stays are all under 3 s would never end a search, and seed 50084, whose fleet is lost, demands that they do. |
| Carry the echo in the search's own frame | That frame has no spare bit. To hold back its answer instead would add traffic to every search. |
| A sweep that asks again every 150 ms | About a third of sweeps ended within their stay. Seed 50084 failed at 4 of 12 perturbed timings, against 0 of 12 before. |
| **A sweep that asks again every 50 ms** | 0 of 12 |
| The same, without the fix for cause 3 | 2 of 12. So that fix costs nothing that shows, and these counts are noisy. |
| The same, and a finished sweep ends the search at once | 0 of 12. Rejected: a sweep at the start of a stay reaches only the first links, and the shrinking wait lets the others come up. Together with a credit of 6 s for each stay, it gave the ID up in 99 of 100 runs in which links come back one by one. |

Sweeps were [changed again afterwards](../margins-for-brief-wakers.md): they begin later in a stay. For a time a success counted in later stays too, which [was wrong](early-sweep-misses-a-late-holder.md).

## What is left

- A report is true of the members that were connected during its sweep. A distant holder that was there in earlier stays, each too short for its claim, and is away in that one, is not heard of. No protocol can hear from a member in less than a round trip to it.
- A neighbour of an earlier release answers no sweep. A search beside it, with no keeper, needs one stay of about 4 s.

Tests: `TestMembersThatWakeBrieflyTogetherGiveUpNothingThatOneHolds` gave the first table. `TestMembersThatWakeBrieflyTogetherEndASearchThatHasReachedThemAll` checks that such searches still end.
