# What still kept short wakes from adding up with the feed?

After the feed had landed, about one seed in a hundred of `skein-lab fuzz --brief --tunnels` ended with messages that a phone never got. Three pinned seeds of `--brief` passed so narrowly that any change of timing could break them.
We traced 18 failing seeds, printing each phone's calls, packets and state at the end of each wake. All figures are simulated.

## What the traces showed

| Cause | Seeds | Change |
| --- | --- | --- |
| [Learning that keepers lack a message took seven round trips](bugs/denial-outlasts-every-wake.md) | 58500004, 72000081, 91013994, 94000136, 94000177 | Ask by ID after one read in vain. In a tunnel, pad the hello and send no spares. |
| [Each read began with a long bundle that the phone had](bugs/read-stops-at-a-long-duplicate.md) | 58500084, 94000256 | Store a position after it |
| [Each wake borrowed the same page](bugs/parked-loans-come-again.md) | 72000228 | Store the position in the tray |
| [Beside full keepers, gaps were denied one at a time](bugs/gaps-are-denied-one-a-wake.md). This was found later, and is in none of the figures below. | 94019154 | Ask about all, once one has outlasted a wake |
| [Reads in vain kept a phone from its neighbours](bugs/reads-in-vain-keep-a-phone-from-its-neighbours.md). This was found last, and is in none of the figures either. | 94000136, 94030161 | Ask them during a read, if an ID is denied |
| Keepers sent a trickle, and the phone never linked | 56000248 | Link, and store that the keepers do not serve |
| The fleet had lost the channel or moved away, and each wake found that out again | 50084, 91019992, 93200062, 93300137, 94000047 | Store the same finding, and link at once |
| Calls and timers ran while the tunnel was opening | All with tunnels | Begin the visit again when it opens, and ask the introducer at once |

An earlier trace had guessed that the attach never reached the keepers in 93300137 and 93200062. In 93200062 it had: two keepers had taken the ticket, and the fleet lost it later.

### Telling slow keepers from a slow line

Links help if the keepers are the limit, and do harm if the phone's line is. A rate cannot tell those apart. But a stalled reader asks a keeper for helpers every 300 ms.
If such a call has made its round trip and no packet of any stream has come meanwhile, the line was free. Our first try counted the bytes that streams had handed up, and took a line of 5 KB/s for slow keepers. It now counts packets.

Silent keepers are remembered only if a neighbour answers, since a phone with no network would otherwise link in its next wake. Neither finding is made in a large channel, whose visitors would jam its mesh.

## The margin

A run of these modes has 2,400 s after its load. We measure when the last message reached an app. The time at which a run ends is no measure: about 6% of runs go on to the limit and pass. In the eight that we read, the last delivery had come within 330 s.

To see whether a pinned seed passes by luck, we added 1 to 8 µs to the time for which a call waits for others. Each such change draws the run anew.

| Seed | With the changes switched off | With them |
| --- | --- | --- |
| 56000248 | 5 of 5 fail | 98 to 169 s |
| 56001683 | 494 to 758 s | 494 to 578 s |
| 50084 | 4 of 5 fail, and 5 of 5 with all changes but the one for silent keepers | 1 of 8 fails. The others take 1,183 to 2,241 s. |

So 50084 still had little margin. Its fleet is lost, and a wipe destroys messages that others follow. A search takes about 25 wakes, or 700 s. One that ends releases messages, and only then do the other members learn of the gap and search in their turn.
Two further changes followed, which are in no other figure here:

| 50084 | Timings | Failed | Last delivery in the others, s |
| --- | --- | --- | --- |
| Before | 12 | 1 | 814 to 2,410, with five over 2,000 |
| A wake counts for 6 s of a search, and not 1.5 s, once a neighbour has given the ID up ([taken out again](check-of-late-changes-to-the-feed.md#what-followed)) | 12 | 1 | 814 to 1,953 |
| And parked bundles outlast the process while the fleet is known only by name | 20 | 0 | 430 to 1,893, median 1,160 |

The first has a cost: a holder that sleeps gets about 5 wakes of the second searcher to show up, where it had 18. The first searcher's search is whole, and no search is shorter than 27 s.
We had rejected the second at first, since 1 of 8 timings failed with it and without. That failure had the other cause. It applies only to open channels, where no note can outlast a redaction.

On 400 fresh seeds of `--brief --tunnels`, which guided no change:

| Last delivery, s | Median | p90 | p95 | Over 600 | Over 1,200 | Worst | Seeds that lose messages |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before, at 5dbee85a | 140 | 390 | 676 | 24 | 7 | 2,030 | 0 |
| After | 134 | 346 | 453 | 13 | 3 | 2,326 | 0 |

Before, 4 of another 400 lost messages, which makes 4 of 800.

## What each change gains by itself

We switched each off in turn, on 22 seeds that had failed or been slow. The time is the geometric mean of the last delivery, with a failure counted as 2,400 s.

| Switched off | Time, s | Failures |
| --- | --- | --- |
| Nothing | 764 | 1 |
| Linking when the keepers do not serve | 823 | 3 |
| Asking by ID after one read | 798 | 2 |
| The position after a long duplicate | 764 | 1 |
| The position in the tray | 757 | 1 |
| The padded hello | 755 | 1 |
| No spares | 717 | 2 |
| Beginning the visit again | 708 | 3 |
| Asking the introducer at once, and repeating a called dial | 655 | 2 |
| All of them | 969 | 6 |

No single row differs from the first by more than chance, since the changes cover for each other: a phone that links does not need its read. Only all together show a gain here, and these seeds guided the changes, which flatters them.
Each has a unit test that shows its own effect. The change to the mesh shows on the two seeds with a lost fleet that we ran at four timings each: 4 of 8 runs fail without it, and none with it.

The padding costs up to 900 bytes for each keeper in each wake in a tunnel. After keepers have come back, a phone links once more than it needs to.

## Tried, and not kept

| Option | Result |
| --- | --- |
| Do not ask a keeper again while only it has answered a look | On 34 slow seeds the median fell from 508 to 417 s, the p90 stayed at 1,206, and failures went from 1 to 2 |
| Ask by ID after one read in a busy channel too | With that and the last option, the jam of 30 settled in a median of 72 s over eight seeds. Without both it took 64 s, and 68 s before any change. |
| Compare logs at once with a neighbour whose head is parked here | 50084 failed 2 of 6 timings, and 1 of 6 for any low head. Without it, none of 6 failed. |
| Halve the last part of a search with each wake that cuts it off, in place of taking off a quarter | The worst passing run of 50084 in 12 fell from 1,953 to 1,882 s |
| [Link at once while a branch that keepers lack comes from the top down](patches/link-while-descending.patch) | No gain on five seeds at four timings each |
| Count more of the time between wakes towards a first search, or end it with fewer answers | Not built. Both take away from what keeps a held message from being reported missing. |

## One list of wanted IDs

We did not merge holes, loans and backfill, because no trace pointed there. What two keepers have denied is already one stored list, from which both loans and searches start at a wake.
The phones in the traces had either not got as far as a denial, or had it and lacked a position. [The feed's entry](feed.md#what-was-not-merged) says why a list alone would bring one ancestor for each meeting.

## What is left

| Case | Seeds |
| --- | --- |
| The fleet has lost the channel, and all members are brief wakers in tunnels. Two of them took about 2 s to link at a round trip of 130 ms. | 93300137, 91019992 |
| At over 30% loss in a tunnel, a wake brings a packet or two | 72000228, and 94000019 at some timings |
| If keepers stay silent, they deny nothing. A phone whose wakes are under 3 s then never begins a search, and so reports nothing missing. | Seen in one run of 50084, which passed |
| The keepers never get the messages, since no member has the fleet. The trace shows no call that attaches it, so the simulated app may be at fault. The seed failed before these changes too. | 94040089 |
| [A report crosses a claim](bugs/report-crosses-claim.md), which is a limit | 94013210 |

## Fresh seeds

We drew 11,036 seeds, from 94010000, on twelve successive builds that had the first of these changes. Four failed, all with `--brief --tunnels`.
Seeds 94019154 and 94030161 are fixed, and 94013210 and 94040089 are in the table above. Only the last 307 ran with every change.

| Mode | Seeds |
| --- | --- |
| Plain | 2,427 |
| `--keepers`, and with `--tunnels` | 1,980 and 651 |
| `--owned`, with `--keepers`, and `--attached` | 1,820, 607 and 769 |
| `--brief`, and with `--tunnels` | 1,403 and 1,283 |
| `--size 3`, and with `--keepers` | 24 and 48 |
| `--overrun` | 24 |
