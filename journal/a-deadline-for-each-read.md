# A deadline for each read, and one trial for a slow one

## The problem

[A stalled keeper now looks dead](a-sick-keeper-looks-dead.md). That leaves a keeper that works, and is useless to one phone: its uplink crawls, its path drops long packets, or it runs an earlier release and hangs.
[A read stayed with such a seat](bugs/a-reader-stays-with-a-slow-keeper.md) for good. Mirrors and helpers each had a rule of their own for silence.

## Silence

One function now gives every read its deadline. It is the rule that slices had: 2 s, doubled for each holder that has missed it, because a long walk keeps every holder silent alike.
Mirrors keep their shorter limits inside that function. Their rule that the log must grow is what bounds a lying mirror, so bytes alone could not replace it.
A missed deadline leads to another holder and never to a link, unless two seats have missed it in a row.

## Slowness

From one read, a slow keeper and a thin line look the same. Even the queue does, since a keeper's thin uplink delays packets as the phone's own would. So the phone has to try a second holder.

| Tried | Result (simulated) |
| --- | --- |
| Leave after 2 s, and expect the last rate for a minute | A wake of 3 s on a thin line lost its last third in every third wake. |
| Judge the second holder by its first half second | On a lossy line that half second is often empty. A read of 400 KB changed its keeper four times. |
| Leave after 4 s that add up across wakes, and remember the best rate of any other holder | One change for each backlog. Kept. |

The rate is the whole node's, since channels share the line. So of a hundred channels only one makes the trial.

An upload needs no trial. The other two keepers are being asked for receipts meanwhile, and their round trips share the phone's uplink. If those stay short, the queue is the keeper's.

One wrong guess: a test of short wakes went from 26 wakes to 30, and the trial looked like the cause. It had only moved the window into another cycle of [a much larger fault](bugs/a-thin-line-overflows-in-each-wake.md).

## Under overload

A phone changes nothing while its keeper says that it is strained, any holder has said that it is busy, or the phone is short of CPU.
Goodput at 275,000 deliveries offered a second, in thousands (real, 480 phones on four cores of a shared machine, in turn):

| Build | Runs |
| --- | --- |
| The last release | 88.0, 86.4, 92.9 |
| With stalled keepers and these deadlines | 92.6, 85.2, 83.8 |
