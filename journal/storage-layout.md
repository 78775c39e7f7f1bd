# How history is indexed

## The problem

Three demands pull apart. A phone with 1,800,000 messages must open at once and stay within 35 MB. Every
message that arrives must be checked against all history, exactly, about 20 lookups a bundle. And the simulator
runs this same code in a million stores, so nothing may be kept for each message in each store.

A map of IDs takes 53 MiB for a million, and a B-tree on random IDs multiplied writes by 5 to 12 in earlier
measurements of five storage libraries. So neither was built.

## What was chosen

An ID starts with its height, so a segment of the log covers a narrow range of IDs. The last segment is
described in memory, and each earlier one by a sorted file and 45 bytes of a manifest. For the last segment the
store keeps only a pointer to the bundle's `Contents`, which holds its IDs and a filter, and which all simulated
phones share.

The index holds whole IDs. Eight bytes of each and a look at the record would be a third of the size, but then
a damaged record would leave `Has` guessing, and exactly-once would rest on a probability.

Real disk, warm cache, a shared machine, at a6d63b3; `go test ./internal/store -run '^$' -bench History`. Packed
(15 a bundle) / solo. Each query is at a random place.

| Messages | Open, ms | Held, MB | Has, recent, ns | Has, anywhere, µs | Get, µs | List 100, µs | Read 100, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18,000 | 24 / 4 | 1.7 / 1.0 | 137 / 104 | 0.2 / 11 | 20 / 20 | 3 / 16 | 133 / 373 |
| 180,000 | 29 / 11 | 2.0 / 2.0 | 136 / 66 | 19 / 22 | 41 / 40 | 16 / 29 | 142 / 384 |
| 1,800,000 | 18 / 11 | 1.6 / 1.7 | 83 / 105 | 36 / 29 | 60 / 46 | 30 / 36 | 182 / 443 |

Open follows how full the last segment happens to be, and nothing else.

## Searching the last segment: three versions

| Version | Bytes held a bundle | Result |
| --- | --- | --- |
| Record numbers sorted by ID (9699aa5) | 192 | Lookups were 31% of the simulator's time with 200 members all publishing alone. Each step of a search followed two pointers. |
| Height and four bytes of hash in the sorted array (01fec79) | 209 | 15% in the same run. But one very late message widens the range in which a message may hide, and every miss then walked the solo bundles in it: 2,942 ns. |
| A second array for packed bundles (16865cf) | 229 | 133 ns for that miss |

With carriers the whole store is about 6% of a simulated run at the peak rate, so the work stopped there.

## Wrong guesses

- I expected the check of a packed bundle's 15 to 50 messages to dominate, and planned to batch it. It was 0.7%
  of the profile. Cites of solo bundles, 33 each, were what cost.
- The second array was also meant to speed up bundles with late messages. It did not: with a quarter of the
  messages 600 bundles old, a bundle costs 16 µs before and after, against 5 µs. Every bundle in between has late
  messages too, so each must be probed. That stands.
