# A phone in many channels links only for a need

## The problem

[Taking turns](thin-lines-take-turns.md) let a phone sync hundreds of channels on a thin line. But it still linked in every channel that has an introducer, and never gave up the links of a join or a recovery.
Of 200 fresh seeds with `--crowded`, 12 failed. Nine said `Synced` while far behind, and three got nothing for 90 s. All figures are simulated.

## How an author without keepers finds such a phone

| Option | Verdict |
| --- | --- |
| Link in every such channel, as before | It costs megabytes, and fills a thin line. |
| Link, but dial no keeper | Not built. The phones would still link to each other in every channel. |
| Register, and answer only those that say that they lack the keepers | Not built. Every other member would take the phone for its anchor, and dial it in vain for ever. |
| **Register, answer anybody, and dial nobody** | Kept. A member with few channels costs the phone one link in each that they share. Two phones in many channels cost each other nothing. |

## What the seeds needed

The seeds are harsher than an open app. Their phones all join a hundred channels at once, before any has keepers, and later recover in all of them. So they really need links.

| Step, each added to those above it | Result |
| --- | --- |
| Listen, give up needless links, and let the neighbours' word lapse | 7 of about the first 90 seeds failed, against 6. Wrong answers had turned into stalls. |
| A call that only waits for the line is no reason to link | 9 of 15 hard seeds still failed. |
| [Few hellos while packets queue](bugs/hellos-fill-a-thin-line.md) | 3 of those 9 failed. |
| [Sessions repeat within their window](bugs/session-repeats-beyond-its-window.md), and [a watch that is held up does not count](bugs/synced-on-a-full-line.md) | 4 of the 200 failed. One said `Synced` wrongly, and three stalled. |

We first planned to let only a few channels open links at a time. Counting the bytes by kind showed that half of the jam was hellos, also for links that had been up before, and in channels with no keepers yet.
So the limit belongs in the mesh, and it needs no queue: a hello that is left out is one that the line would have dropped.

## Under overload

The p99 wait in ms, in a channel of 450 with nine keepers, on three seeds. No phone there has many channels, so this checks the changes to sessions and to the status.

| Scenario | Before | After |
| --- | --- | --- |
| The fleet dies and returns | 1,442, 1,245, 1,245 | 1,159, 1,139, 1,212 |
| The rate triples | 1,614, 850, 776 | 1,901, 1,688, 821 |

The second row is worse on all three seeds, and in two the longest wait went from 3 s to 8 s. The first seed ran on a build without the change to sessions' repeats.
So we ran five more seeds of it, just before and just after these changes. The p99 was 860, 764, 848, 772 and 811 before, and 1,020, 768, 776, 1,065 and 803 after. The longest wait was 3.6 to 5.6 s before, and 2.1 to 5.4 s after.
No run jammed, but a small cost is not ruled out.

## What is left

- A phone that starts knows no round trip yet. Its first hellos in a hundred channels without keepers can be twenty times what its line carries.
- A summons keeps a small channel's links until the node sleeps.
- A commit of a hundred channels takes over 10 s if a sync takes 70 ms. The disk then counts as hung, and seed 310000089 stalls on that.
