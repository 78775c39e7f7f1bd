# Layout and names

## The problem

A model that reviewed the design, and another that used the manual as a newcomer, both lost time to the project's private words.
The manual needed 38 of them. The code had more: a `Visitor` ran an `Errand` to a `Desk`, which asked its `Shelf` for `Papers`.
The 42 packages of `internal/proto` lay in one folder, so nothing showed which of them a phone runs and which only a keeper does.
The root mixed the public API with the goroutines that drive the engine, in 41 files.

Budgets of lines had caused part of this. When the engine reached its budget, the overflow became a new package, which needed a new
short name. A limit of 600 lines for each file split files wherever they happened to fill up.

## What changed

- **The packages are grouped by who runs them:** `member`, `feed`, `keeper`, `acl` and `shared`, with `engine` above them. Each package comment says who runs it.
- **The driver is `internal/node`.** The root has 21 files, each for one part of the API. Its `go doc` is unchanged, but that the alias `KeeperStatus` now names `replica.Status`.
- **Import rules replace the last budget of lines,** in `internal/rules_test.go`. The rule that the protocol only computes now covers the keeper's packages too.
- **`docs/code.md` has a table** from each rule to its function and test. A test fails if one of those is renamed or moved.
- **`internal/base/backoff`** replaces the doubling that nine packages had each written for themselves.

Older entries of this journal, and its patches, use the old words.

| Old package | New package |
| --- | --- |
| `visit`, `preview`, `push` | `feed/rpc`, `feed/preview`, `feed/push` |
| `seat`, `hosted`, `mirror` | `keeper/replica`, `keeper/channelserver`, `keeper/mirror` |
| `owned`, `policy`, `minutes`, `papers` | `acl`, `acl/policy`, `acl/acllog`, `acl/aclsync` |
| `annex`, `need`, `pace`, `commits` | `shared/metadata`, `shared/linkplan`, `shared/pace`, `shared/commits` |
| `roll`, `horizon`, `mend` | `member/membership`, `member/watermark`, `member/logrepair` |
| `spread`, `elect`, `moves` | `member/broadcast`, `member/election`, `member/introsync` |
| `guest`, `layover`, `housekeeping` | `member/fleetclient`, `member/parkedcache`, `member/channelfiles` |
| The 16 others but `engine`, `feed` and `keeper` | The same name, under `member` |

| Old word | New word |
| --- | --- |
| visitor, desk, errand | client, handler, quorum call |
| guest | fleet client, and in `feed/rpc` channel caller |
| reception, office | router, control handler |
| shelf | backend in `feed/rpc`, bundle store in `fetch`, cut cache in `history` |
| roll, its keeper, enrolled | member list, its tracker, listed member |
| heir, bequest | successor, successor query |
| waive, waiver, the sum `waived` | skip, skip marker, skip state |
| horizon | watermark |
| annex | metadata |
| papers | credentials for the records about one key, record sync for their exchange |
| book | ACL log |
| muster, canvass, herald | peer list, survey, announcer |
| ration | rate limit |
| tray, entrance | loan queue, join probe |

## How it was done

Five other changes to the protocol were under way. So the move was a script, which was rehearsed on copies and then applied in one commit.
It works on syntax alone, and so also covers the files for other operating systems. It takes about ten seconds.

A rename that compiles can still be wrong, if a new name hides an older one. A second program therefore type-checked the module before and
after. For each of about 700,000 identifiers it compared which declaration that means, and for each type which methods it has.

In rehearsals, the compiler and that comparison found these faults:

- `Waived` became `Skipped`, which already counted something else. Hence "skip state".
- `Papers` had two meanings, and `Credentials` was already the name of one of its methods.
- `Waive` became `Skip`, which hid `testing.T.Skip` in two test types that embed both. That compiled, and only the comparison saw it.

Reading the changed comments found more. For example, "calls the roll" became "calls the member list", though it meant pinging silent neighbours.

The simulator's traces and reports are byte for byte the same before and after, for five seeds in each of 11 modes of `skein-lab fuzz`.

## Options that lost

| Option | Why not |
| --- | --- |
| Split `visit` into a client package and a server package | Both ends share unexported byte layouts, in 8,700 lines that others were changing. The types `Client` and `Handler` tell the ends apart. |
| "Server" for desk | A keeper is a server, and `feed.Server` and `fetch.Server` exist. |
| "Gossip" for `spread` | Inside that package, gossip is only one of two ways to spread a bundle. |
| "Repair" for mend | Repair already means fetching what a member has never had. The `skein` command also prints "mending". |
| Replica for seat, pending for parked, batcher for carrier | Those words are in the public API, JSON or metrics, which stay. Two words for one thing are worse than one unusual word, so the glossary gives the usual term. |
| Poll for look, upload for deposit | "Look" is also an everyday verb in about 400 comments, and the package has types `poll` and `uploads` already. |
| `push` under `keeper` | Phones need its types, so the member would import the keeper. |
| Fewer, larger packages | Merging makes each package's private state reachable from its neighbours, and no script could check the result. |
| Make the root's types aliases of types in `internal/node` | `go doc` would no longer show their methods. |
| One back-off policy for all | Only some of the policies double. Fetches and pushes wait in proportion to the age of the failure, and sessions cap the doublings. Changing those would change the traces. |

## What is left

The engine's `Channel` still has several hundred methods under many type names, and a bundle's arrival is still written twice, in
`arrival.go` and `visited.go`. Both need a change of design, which a script cannot prove. Many unexported names are still figurative.
Messages of tests keep some old words, as do stored names such as the file `waived` and the JSON key `heir`.
