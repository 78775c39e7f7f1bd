# Why does a second seat pack beside a healthy packer?

## The problem

The feed is fast while all holders have one chain of bundles. When two seats pack, holders log two chains in different orders, and readers meet gaps.
A tester had shown that siblings [throttled their own packer](bugs/keepers-throttle-their-packer.md). With that fixed, the second seat still packed 1 to 2 MB in each flood, and nobody knew why.

A build with probes logged each bundle that a seat made, with the state of its `Packer`, and each message that a log got twice. Keepers now count the latter in `Counters.PackedTwice`.
All figures are simulated unless marked. Other changes to the feed landed between the tables, so compare only within a table.

## The causes

| Cause | How it showed | Fix |
| --- | --- | --- |
| The packer made one bundle of 32 KB for each tick. While it was also the mesh's carrier, ticks were 100 ms apart. | Its queue grew to seconds. The carrier's pool meanwhile took later messages first, which the second seat read as "passed over". | With a backlog, the next bundle follows the last one's sync. |
| The second seat of a followed channel covered after a fixed 140 ms. | On overloaded cores a sound packer's bundles came 150 to 400 ms apart. The seats measured no lag of their own, which begins at 150 ms. | It also waits for twice as long as bundles have lately taken. |
| A seat that covered packed each deposit before the packer's bundle came. | It so saw no sign of the packer's work, and went on. | A bundle with messages that the log has already is such a sign. |
| When the mesh jammed, authors said that they were stuck, and the carrier made way. | The second seat was the carrier for ten minutes, while the first went on packing deposits. | A seat does not make way for that reason. |
| A seat's read of the packer began after a sleeper's low message. | It parked the packer's bundles for 0.5 s, and took the packer for stalled. | While the packer's bundles come and are parked, it waits for the full 2 s. |

A seat that covered also went on from its own last bundle, so its chain lay ten heights under the packer's, where a read that goes by heights misses it. Each seat now cites its sibling's last bundle.

The estimate of how long bundles take rises by a quarter of each excess, and falls by a sixteenth. It is back under the fixed wait about a second after a stall.
So a packer that dies in a healthy fleet is covered as soon as before. One that dies on overloaded cores is covered later, after 2 s at most.

## What each change gained

| `packer-over-the-limit.toml`, seed 1, each on top of the last | Wait p50 / p99, s | Confirmation p99, s | Messages that later seats packed |
| --- | --- | --- | --- |
| Before | 1.94 / 12.5 | 8.7 | Not counted |
| No seat is throttled | 1.82 / 10.2 | 4.7 | 274 |
| A backlog is packed without pauses, with the patience and the cites above | 0.46 / 2.85 | 2.5 | 896 |
| A seat stays the carrier | 0.57 / 2.93 | 2.8 | 0 |
| In a flood the packer does not wait 400 ms for the carrier's pool | 0.22 / 2.44 | 2.6 | Not counted |
| A flooded mesh follows its keepers | 0.19 / 0.95 | 0.9 | 0 |

The third row made a second carrier possible, by giving the mesh more than it could relay. The fourth row gains no time in this run, and is kept for the single chain.
The fifth row's run also kept followers from turning to helpers, which [was fixed](../docs/feed.md#slices) separately.
On three fresh seeds the p99 is 0.35, 0.33 and 0.98 s, against a target of 2 s. Seed 1 is the hard one, since its 110 members count themselves as under 96, so that those who stay awake use the mesh.

In one real run each at 700 messages a second on overloaded cores, 2,115 of 11,200 messages were packed twice before, and 3 of 12,200 afterwards. At 900 a second it was 159 of 14,900.

`Packer.Tick` used to look up every waiting deposit and its cites at each tick. It now hears of each delivered bundle, and a deposit remembers the cite that it waits for. In its test, 1.2 s of waiting cost 4,848 look-ups before, and none now.

## A flood in a channel that uses the mesh

A carrier holds its stream to 400 KB a second, and keepers pack all that is deposited. Refusing the excess would have needed a new refusal that old phones understand, and would have failed sends that the fleet could deliver.
So the excess is kept, and the members of the mesh must get it another way. They used to fall 3 s behind, catch up from the feed, stop following, and fall behind again.

| Design | The scenario's p99, s (seeds 1 and 8) | 50 members: p50 / p99, s | 50 members on thin downlinks: p99, s |
| --- | --- | --- | --- |
| None | 2.8 and 2.0 | 0.9 to 1.2 / 3.3 to 3.9 | 5.2 to 8.4 |
| After a gap of 0.6 s, follow beside the links for 10 s | 1.2 (seed 1) | 0.8 to 1.2 / 2.0 to 3.8 | **10.6 to 16.3**, where that build had 8.9 to 14.7 |
| Such a gap starts one read. Follow beside the links while the log grows by over 400 KB a second. | 1.0 and 1.2 | 0.8 to 1.2 / 1.6 to 7.2 | 5.2 to 8.2 |
| [The keepers say that they lag](patches/flood-counts-as-strain.patch), so that members are strained and unlink | 2.0 and 1.8 | 0.3 to 0.5 / 2.1 to 3.4 | Not run |
| The third row, and stop relaying | 0.9 and 0.8 | 0.2 / 1.6 to 2.4 | Not run |
| That, and authors only deposit | 2.2 and 1.8 | 0.2 to 0.3 / 2.0 to 2.4 | 5.7 to 10.0 |
| **The fifth row, and authors go on handing their messages to the carrier** | **0.95 and 0.91** | **0.2 / 1.6 to 2.2** | Not run |

In the fifth row authors no longer saw the stream, took the crew for idle, and published a quarter of the messages alone. A second copy of the stream overfills a thin downlink, which is why only a measured flood makes a member follow.

## What is left

- **A healthy run does not always count zero.** The tests assert zero for followers. The scenarios count 0 to 61, summed over three seats, of about 4,700 messages. Most come in a burst's first second, when one seat packs and another
  still logs alone, or from authors of the mesh that give up on the crew. A standby of the mesh's crew also covers after 90 ms, whatever the packer's usual delay.
- **Authors in the mesh wait for 1 to 2 s in a flood's first seconds,** since relaying fills their uplinks until they have noticed it.
