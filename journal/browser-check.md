# Does the browser package keep its promises?

A model that had not written the package listed the promises of docs/browser.md before it read the code. It then installed the packed file
in a fresh Vite project, and checked those promises in Chromium. All runs are real, on loopback, with everything on two cores of a busy machine.

## The recorded runs

`cases/recorded/browser/run` starts three keepers, a tunnel, two native nodes and three tabs that share a folder. One native node writes at a fixed rate, and the other answers the tabs.
Each tab sends three messages at a time under stored keys, and reads from a stored position. Each text names the last one that its author had read.

The faults are: the leading tab closes, crashes or is frozen; the browser is killed; one keeper or all are killed; the line is cut; and the line is slow for 12 s.
A slow line has 1 Mbit/s and 150 ms each way, and holds up 5% of its reads for 250 ms, as TCP does after a loss. No real packet was dropped.

The checker reads all five logs. Each must have every saved message once, under the ID that its send gave, after its cause, and with a tab's messages in the order of its calls.
The tabs' logs must be equal, no call may fail, and no iterator may end.

| Seed | Messages a second | Faults | Saved (by tabs) | Broken promises | Delay to a tab, p50 and p99 | Whole after the load |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 300, for 25 s | 0 | 8,292 (549) | 0 | 0.09 s, 0.6 s | 0.7 s |
| 1 | 100, for 70 s | 22 | 8,396 (981) | 0 | 2.8 s, 11 s | 4.8 s |
| 2 | 300, for 50 s | 9 | 16,225 (114) | 0 | 7.6 s, 17 s | 2.4 s |
| 3 | 300, for 70 s | 9 | 21,623 (318) | 0 | 24 s, 35 s | 16 s |

The last two runs came after the fixes below, and shared their cores with the linter or another test suite. The delays include the outages.
With a package whose iterator was made to forget its position, the checker reported a repeated message.

## Single checks

| Promise | Result |
| --- | --- |
| The manual's example compiles and builds with no configuration | Held |
| A bad invite gives a clear error, and joins nothing | Held for nine, such as an empty, a cut, an altered and a 3 MB one |
| A mute, a ban and a redaction reach the tab, which can also moderate | Held. A banned tab got no later message. |
| An app learns that its message is void | **Broken** for a retry, and [fixed](bugs/browser-retry-of-void-message-succeeds.md) |
| A bad key is refused | **Broken** for a string of digits, and [fixed](bugs/browser-key-of-digits-is-all-zeros.md) |
| The static page shows HTML in texts, names and titles as text | Held |
| A tab takes over and sends with the site and the tunnel down | Held with cached files. The manual now says what to do without them. |

Some other arguments of the wrong type, such as a number for an idempotency key, give a `TypeError` in place of a `SkeinError`.

## Second readings

- **A send waits while the reserve is lent.** The store asks the reserve before it writes the outbox's record, so the repeated send cannot be a second message. A failure after the write is marked uncertain, and is not repeated.
  The wait ends with its context, or after 10 s. Of 37 cases in `cases` that fill or mount a disk, 33 passed, among them all that are named for a full disk.
  One heavy one ran out of time on two cores, and two were stopped for want of time. `confirmed_before_the_log` misses its own setting on a loaded machine, and does so without this change too.
- **`checkAll`.** Its added wait is for the native member's own last message. The exact counts and the order are checked after that as before, so it is as strict.

The sizes, the load times, other browsers and a power loss were not checked.
