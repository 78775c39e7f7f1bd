# What the store keeps of what it trims

## The problem

With a floor, the store needed eight bytes to forget any amount of history, and took every late message for an old
one. Exact forgetting needs three things on disk: the IDs of what was trimmed last, each chain's greatest height in
all that was trimmed, and the same heights for the whole log, which a member gives to one that joins from now. None
may cost memory or time for each delivery: the simulator runs this code in 100,000 stores.

## The IDs

| Option | Bytes an ID | Why not |
| --- | --- | --- |
| Keep the segment's index, and remove only its log | 30 for a packed message, 94 for a solo one, and at least 3 KiB a segment | With 8 KiB segments, 256 KiB would hold under 2,000 IDs. Worked out, not built. |
| A Bloom filter, or 8 bytes of each hash | 2 to 8 | Exactly-once would rest on a probability. |
| Sorted files of their own (chosen) | 28.4 | |

Each trim rewrites the newest file with its IDs added, until that has an eighth of the bound. So a small limit makes
about eight files and not hundreds, and a large one never rewrites more than 1 MiB. Lookups share the index's page cache.

## The heights

The first plan was one file, rewritten at each trim. With 20,000 authors that is 760 KB for each 8 KiB segment.
So the floor file, which a trim writes anyway, takes the latest 1,024 chains, and the large file is written when that
overflows. Merging cuts is idempotent, so the two files need no common commit.

The table in memory has IDs and no authors, and adding a chain to each message would make it over half as large again.
A trim reads and parses the segment instead, and so does the commit that folds sealed log into the table for
newcomers, once there is 4 MiB of it. A folder of format 1 needs no other code: its table is merely far behind.

Real disk, warm cache, a machine with a load of 13 to 19 on 32 cores, one run, at 19beb52. 600,000 messages in bundles
of 50, by 20,000 authors: `go test ./internal/store -run '^$' -bench Forgetting`.

| Limit | On disk | Of which IDs | Cut at a join | Making it | Slowest trim | Slowest commit |
| --- | --- | --- | --- | --- | --- | --- |
| None | 143 MB | 0 | 380 KB | 50 ms | none | 96 ms |
| 64 MiB | 75.4 MB | 9.4 MB | 380 KB | 60 ms | 131 ms | 108 ms |
| 1 MiB | 2.0 MB | 247 KB | 380 KB | 22 ms | 31 ms | 8 ms |

The price is in the last three columns. A small limit is also dwarfed by the cut: 760 KB of the 2.0 MB.

### Trims and cuts on the protocol's goroutine

Trims have since moved into the commit: see [retention-sizes](retention-sizes.md).

The plan was to move both into the commit. But nothing reaches the app during a commit either, so that only moves the
wait. They were cut up and shortened instead. The same benchmark at a load of 40 to 130, so the slowest calls mostly show the
machine, and only the CPU profiles and the pairs that ran together compare well.

| Change | Before | After |
| --- | --- | --- |
| A trim parses 256 KiB between two commits. Limit of 64 MiB. | One call of 131-175 ms | 32 calls; the p99 of all calls is 8-10 ms |
| The cut for a newcomer is kept for the next, and moved by the records between | 38-43 ms each | 23-35 ms for the first, and then 11-15 ms with its encoding |
| The floor file takes up to a quarter of the chains. Limit of 1 MiB, run together. | 25.3 s of CPU, p99 48 ms | 21.8 s, 38 ms |

What is left is the last step, which writes and syncs the IDs and the floor: up to 60 ms there with a small limit, and 110-150 ms
with a full segment, once in three minutes of the busiest channel. With 20,000 authors and a limit of 1 MiB it can still show in a p99.
To hide it takes a second goroutine for the disk, which the engine does not have.

## Lookups of old IDs

A late message widens its segment's range of heights, so a member with a small limit looked for an old ID in nearly every
segment and file of IDs, and read a page for each step of each search. The share of `Store.lookup` in the CPU profile of
`skein-lab sim forgetful.toml --participants 100`, one run each:

| | Share |
| --- | --- |
| Before, at 0e6dde4 | 14.1% |
| Remember each page's first height, and keep the page cache across a trim | 10.8% |
| And a Bloom filter for each array of up to 4,096 rows, once it has had as many searches as pages | 5.6% |

I expected the first step to be enough. It was not, because the cost was in the number of files asked and not in the depth of a search.
Filters for all sizes would take 80 KB a full segment. Searches of files are half of what remains.

## What went wrong

- A read error in a file of IDs raised the horizon for good, as damage does. The model test's injected failures
  turned new messages into reported ones. Now only a bad checksum or a missing file does that.
- A trim whose last sync failed could leave the new floor file on disk. The retry then truncated the file of IDs that it
  listed, and a crash there lost them. Two seeds of 3,000 found it, and none of the 200 that run by default. That file is now replaced in one step.
- One bad byte in a segment that was about to go hid its chains, and the height that stood in for them covered every
  new author too. A trim now waits for the mend, until the log is twice over its limit.
- The check for "covered" ran before the lookup that can raise the horizon. Found by reading, before any test.

## What a liar can do

Keys are free, so a member can fill the cut. Past 262,144 chains the lowest eighth gives way to one height that covers
everybody, and a new message under it is skipped and reported. A liar can also cite IDs that the app then gives up.
Only the lowest of those leave the list of 4,096, and one above the log's top raises nothing, so that cannot block
messages that are yet to be written.
