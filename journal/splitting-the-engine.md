# What should leave the engine?

## The problem

Package `engine` had 9,762 lines in 77 files, and `Channel` 421 methods. A review had proposed 4,500 lines, when there were
7,134 and neither keepers nor owned channels. Each fix had added a small file, such as `orphans.go`, `doubts.go` or `withheld.go`.
That looked tidy, but all of them shared all state. Ten files read or set the state of the writing of the settings.

## The rule

A subject leaves if it has state that only it should change. It then declares what it needs of the channel as an interface.
A rule that only reads several parts stays, since an interface for it would be the channel under another name.

| Package | Owns | Lines |
| --- | --- | --- |
| `commits` | The queue of commits and tasks, who waits for one, and the writes of small files | 707 |
| `owned` | The links and bundles that records let through, and the writing of records | 651 |
| `guest` | A phone's errands, subscription and kept messages | 537 |
| `horizon` | Bundles under the horizon: refetched, doubted or on a low branch | 437 |
| `hosted` | A keeper's desk, pushes and unpacked deposits | 435 |
| `holdings` | Withheld messages, and one answer to "does the member have it?" | 367 |
| `housekeeping` | Channels that are set aside, joins and deletions | 343 |
| `mend` | Damaged records, remnants and orphans | 313 |
| `idempotency` | Keys, and the stamps of formats 1 to 4 | 221 |
| `progress` | The stream's timers, and the speed of a catch-up | 196 |
| `budget` | Shares of disk and memory | 192 |
| `compose` | What a new message cites, and its date | 140 |
| `moves` | Who has been told of new introducers | 131 |

`holdings` made four of the others possible. Mending, the horizon, keys and composing each ask many questions that span the log,
the parking buffer and the outbox. With those in one concrete layer, `mend` needs seven calls back into the channel, and `compose` and `idempotency` no interface.

## The result

| | Before | After |
| --- | --- | --- |
| Lines of `engine` | 9,762 | About 6,900 |
| Its files | 77 | 52 |
| Methods of `Channel` | 421 | 323 |
| Lines of `store` | 7,776 | 7,248 |

The later figures include the fixes that were made meanwhile. From the store went its clock (`age`), the list of remnants,
the key tables and the files that are written off: see [splitting the store](splitting-the-store.md) for why no more can go.
`internal/rules_test.go` holds both packages to a little over these sizes.

**The goal of 4,500 was missed.** The 13 packages have 4,670 lines, and the engine lost 2,900. So the project grew, mostly by
imports, interfaces and the comments of names that are now exported.

## How it was checked

Each move was compared with the commit before it on 84 seeded runs: four scenarios, one with keepers and one owned, and 80 drawn seeds
with their whole traces. All gave the same bytes. Merges of files within a package were mostly only compiled.

That check missed two breaks, both in tests. One edits an engine file by its name, and a helper that seemed dead had a caller in the module `apptest`.

The cost, simulated with `peak.toml`:

| | Before | After |
| --- | --- | --- |
| A phone's heap, of 100, in three runs each | 170.5 KB | 171.6 KB |
| The own time of the engine and of what has left it, in one profile each of 800 phones | 5.1% | 5.8% |

Most of that time is in a channel's deadline, which now follows more pointers. The total CPU varied by a quarter between runs on a busy machine, so it shows nothing either way.

## What stayed, and why

These were argued, and not built.

| Option | Verdict |
| --- | --- |
| Events and statuses in a package of their own | They are the engine's API. It would save 200 lines, and give each caller a second import. |
| The author, the crew and branches | Their state is in `handover`, `elect`, `batch` and `branch` already. The 700 lines that are left ask the phase, the graph, the spreader, the fetcher and the visitor. |
| Retention, `Sync` and recovery's glue | The same: little state, and many questions |
| A struct with a pointer in place of each `type member Channel` | It would reach the same fields. Embedding would also let a missing method fall through to one of the API with another meaning, such as `Holds`. |
| One rule for writing the roll | Only a kept channel gathers those writes. There keepers stand in for the addresses that a crash would lose, and elsewhere nothing does. |

Thirteen such types are still the `Channel` or the `Node` under other names, so nothing inside the engine is private.
