# What still kept brief wakes from adding up?

We traced each failing seed of `skein-lab fuzz --brief`, with a phone's state printed at the end of each wake. Most showed one mistake: each wake began some work again, and ended before it was done. All figures are simulated.

| Build | Fresh seeds, from | Tried | Failed |
| --- | --- | --- | --- |
| 027ec258 | 57000000 | About 2,100 | 11 |
| With [parked bundles on disk](bugs/cold-wakes-lose-what-is-parked.md) | 57003000 | About 2,000 | 5 |
| Three later ones | 57010000, 57020000, 57030000 | About 9,000 | 10 |
| 9850f373 | 57040000 | 5,000 | 3, of which [one](bugs/head-is-given-only-once.md) is fixed since |

## Options

| Option | Result |
| --- | --- |
| **Note parked bundles on disk** | Seven of eight failing seeds passed. It is kept to short wakes in channels with keepers, so a restart still empties other buffers. It bred [one leak](bugs/parked-note-outlasts-redaction.md). |
| Store the pass, and attach again after a loss | Not built. Every folder would hold a credential. |
| Count the time between wakes towards a search | Not built. Holders that sleep would get 27 s where they now get many wakes. |
| Pass receipts on through keepers | Not built. Two [small fixes](bugs/receipt-never-meets-its-author.md) cured the known seeds. |

## Four changes to the simulator

A second model read them, and had the first and the third narrowed.

| Seed | Change | Reason |
| --- | --- | --- |
| 57000513 | A dead pass is renewed if no keeper has had the channel | All keepers had moved, so no packet could reach them |
| 57002135 | A run goes on until members know of an expired backlog | It ended before the next visit |
| 57001776 | A retry may fail with an injected sync error while the status shows a disk error | Such a start must not say "saved" |
| 57020197 | A position may be stale once a damaged record is given up | That truncates the log, as documented |

## What is left

| Seeds | State |
| --- | --- |
| 57033881, 57040082 | [Fixed since](bugs/half-attached-fleet-is-adopted.md) |
| 57040860 | [Fixed since](bugs/refused-message-takes-stored-wait.md) |
| 57031368, at some timings | A member from now marks messages late for a second before the entry that warrants it |
| 57031333, 57011445 and 56001683, at some timings | With many gaps or high loss, 40 minutes can be too few. In the first two, searches that had ended stayed undecided for many wakes, probably for want of a neighbour's cut. |
