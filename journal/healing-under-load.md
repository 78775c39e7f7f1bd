# Why the end of a partition slowed everybody

In `rush.toml` a tenth of the members is cut off, and returns with a branch. All figures are simulated, and waits are in ms.

The cost comes from *when the branch is cited*, more than from its bytes. With 600 members, pausing the tenth gave a p99 of 451-479, and cutting it off 811-946.
The branch was meant to stay parked until it had spread, but it leaked four ways. Only fetched history counted as late. Others waited just a second longer than the carrier.
One gap passed for silence. And the carrier gave in when many authors waited. Whoever delivered a part cited it, and the stream stalled for all who lacked it.

Now only the carrier's stream releases a branch, and the others' timer is a bound of 10 s.

| 500 members, five seeds | p99 | p99.9 |
| --- | --- | --- |
| Before | 909 | 1,629 |
| Only the stream releases it | 698 | 1,499 |
| **Also: a member that sees another's stream asks for the roster, and a new carrier's bundles release it** | **674** | **1,109** |
| Also: the minority's waiting messages leave a few in each bundle | 1,077 | |
| Instead: the carrier waits 1.2 s, not 2 | 676 | |

At 2,000 members, seeds 1 and 2 went from 1,462 and 844 to 672 and 834. Between faults the stream is a little slower than at ee477e0: at 1,000 members, 436 and 418
before, 458 and 489 with up to 6 short pieces in a bundle, and 429 and 454 with 8. We took 7.

## What lost in the trials

600 members, seeds 1-3.

| Idea | p99 | Against |
| --- | --- | --- |
| Closing only the first leak | 836, 944, 961 | 811, 946, 868 |
| Closing only the second and third | 840, 887, 874 | The same |
| The carrier alone fetches the branch, and stripes it | 1,618, 608, 741 | 582, 633, 659 |
| The carrier waits 0.5 s | 553, 709, 838 | The same |
| A straggler inherits its child's timer | 559, 584, 965 | 518, 487, 702 |

## What is left

The minority pays: in the trials, what it wrote just after the heal waited up to 5 s. A branch that overflows the buffer is released early.
The trials also made `returning-author` and the offline authors of `split` slower, and `landing` refuse sends. Those three were not traced to a cause here.

## When the carrier dies at the heal

`rush` at 2,000 members had a p99 of 3,752 ms on seed 901 at e56ffc7, where three other seeds of that day had 588 to 707. The first carrier was among the tenth that was cut off. The larger side's carrier
named a new crew, and a random kill took it 5 ms later, in the second of the heal. Nobody covered, so the larger side adopted the only roster with a stream: the smaller side's. That carrier held the larger side's
branch as late, and 900 messages waited 4 s for it. This was traced and not mended. A carrier that most authors hand messages of another branch should release that branch as soon as it has it.
