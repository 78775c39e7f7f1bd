# The simulator

## The problem

The main job is 20,000 phones that each handle about 350 packets a second, for 30 s: 2×10^8
packets. One event queue on one core would take most of an hour a run, and tuning needs
dozens of runs. A failure must also replay from its seed, whatever the number of cores.

## What was built

Conservative parallel simulation. No packet takes less than two access delays, so each phone can run a whole
window of that length alone. Packets go into the receiver's mailbox under a lock, and are sorted by
(time, sender, sender's count) when taken, so the order of posting does not matter. Whatever looks at
several phones, such as "who else holds this?", waits for the end of the window and runs in a fixed order.

Optimistic simulation with rollback was not tried: it needs snapshots of the engine. One global heap was
not built either; the estimate above ruled it out.

## Measured

All on a shared, loaded 32-core machine; each pair ran side by side, once. Both forms of each pair gave the
same waits and traffic, to the digits printed. The losers were edits of a few lines.

| Choice | Scenario | CPU before | CPU after |
| --- | --- | --- | --- |
| Introducers run half a window behind, so the window is 20 ms and not 10 | peak, 2,000 phones, 6 s | 80.5 s | 72.1 s |
| Packets and mailboxes are loaded in a tight loop before they are used | peak, 1,000 phones, 8 s | 43.9 s | 41.8 s |

Introducers have no access delay, so a plain window is only one phone's delay. But they never talk to each
other, so running them up to one delay behind the phones meets every dependency. The 10 ms form was never
committed. The form without batched loads is 5fa46a2.

My guess was 3 µs a packet, from the cipher's figures. It is nearer 15 µs, and the profile is flat: most of it
is waiting for memory, as each phone's state has left the cache between its turns. That is why a longer window
helps. Handshakes take about an eighth of a short run of peak, and the warm-up is most of a run of kestrel.

## Making it cheaper

`peak.toml` took 2,300 core-seconds, and `headroom.toml` looked too large to run. The rule for each change was
that the report stays byte-identical, and it did in every row. Single runs on a shared machine; all but the first
pair ran side by side.

| Change | Scenario | CPU s before | after | Kept |
| --- | --- | --- | --- | --- |
| Huge pages for the heap | peak, 5,000 phones, 12 s | 241 | 208 | Yes |
| Stand-ins for X25519 and the links' cipher, and one shared buffer for rebuilding bundles | peak, 3,000, 12 s | 117 | 75 | Yes |
| Prefetch all of a node's small objects, found by reflection, before its turn | peak, 3,000, 12 s | 83 | 83 | No |
| The same, with fewer walks and no slice over 512 bytes | peak, 5,000, 8 s | 119 | 107 | No |
| Links keep their own slot and colour, and a peer's hot fields share a cache line | kestrel, 3,000, 30 s | 57 | 56 | No |
| On top of that, profile-guided compilation | the same | 56 | 55 | No |
| Or `GOGC=300`, for 1.6 times the memory | the same | 56 | 51 | Left to the user |

Key exchange alone was 31% of a run of `kestrel.toml` at 12,000 phones, nearly all of it in the warm-up. The
stand-in draws the same random bytes and makes packets of the same size, and a packet still opens only on its own
link. Drawn seeds and stories keep the real ciphers, and a test compares the two.

The heap profile found a fault of the product. Each bundle being collected kept three times its size, for a
rebuilding that only one does at a time. Those buffers were a fifth of the heap in `peak.toml`.

My wrong guess was prefetching. The hottest lines are all first touches of a link, so I expected a third. But a
node is about 500 cache lines, and loading them all costs nearly what it saves. A tenth did not pay for assembly
and a walk by reflection. None of the losers was committed. What is left is flat: no function takes over 5%.

Afterwards, on a loaded machine, `peak.toml` took 1,100 core-seconds, though by then the protocol also sent a quarter
fewer packets. `headroom.toml` took 4,300 and 62 GB under `GOMEMLIMIT=64GiB`. A quarter of `kestrel.toml` took 3,600, with
9.4 GB of live heap.

## What went wrong in the simulator itself

Each of these showed as a broken promise that was not the product's.

- A call is atomic, but takes simulated time. A node that took 300 ms of syncs to open then read its log
  "after" a rollback that fell within those 300 ms, and the judge counted 16 lost messages (seeds 807, 1279).
  Reading is now a step of its own, which a fault can come before.
- The look at other disks for a confirmation happens at the end of the window. A holder whose app was slow
  was wiped in between, so nothing showed that it had held the message (seed 4509). The simulator now
  records what a slow app's disk holds.
- A relayed packet lost its cargo label at the introducer, and so passed a blackhole.
- With no introducers and only joiners, invites named nobody (seed 3467).

## Does it catch anything?

Four bugs were planted, one at a time, and seeds 1 to 60 run on each (at babca67).

| Planted bug | Seeds that failed |
| --- | --- |
| A message does not cite its author's previous one | 38 |
| A message cites only the highest head | 31 |
| A member with no neighbours confirms its own messages | 29 |
| Syncs of the outbox do nothing | 13 |

Independent faults almost never destroy every copy of a bundle that others cite, and the one loss that came
from that was found by a scenario written for it. So some seeds now add that plot: blackholes, then a wipe.

**The simulator's own share**, profiled on a shared machine. In `peak.toml` at 2,000 the network model is about a tenth of the CPU and
the judge 0.6%; the rest is the product and the collector. In `herd.toml` at 1,000 the worst cost of its own was 6% for appends to the simulated
disk, most of it copying a buffer as it grew. Appends of 2 KiB or more now get an extent of their own. In `herd.toml` at 60 that
took peak memory from 1.52 to 1.21 GB, and CPU from 125 to 122 s, which is within the noise (one run each). Left as they are: reads of that disk (5%),
the shared parser's lookups (5%), and 6 s to sign a backlog of 180,000, which is one chain and so cannot use more cores.
