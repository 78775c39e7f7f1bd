# How does a member that is behind catch up?

## The problem

Past its capacity the system did less, not the same. On three real cores, one kept channel of 300 messages a second delivered 56 to 76 thousand
messages a second to 240 phones, and 35 to 43 thousand to 720. The backlog then drained for a minute or more. A member that was behind cost more than a
live one, in several ways that fed each other:

- It fetched by ranges of heights. A sleeper's message is low and its bundle is high, which looked like a missed branch, so the member cancelled all its pages and
  guessed eight times deeper. Jams discarded 16 to 33% of the pages' bytes.
- It swung between its keepers and the mesh. In one run 480 phones joined the mesh 1,368 times, and left it 929 times.
- Its gaps became searches, and each keeper parsed and encoded every bundle again for each visitor.
- A late keeper packed messages that a sibling had packed, or parked them alone.

Two trials came before this design. A model that pulled one ordered log against credit reached about 300 thousand deliveries a second on the same cores,
with no handshakes, failover or index. A cursor into each keeper's log replaced all passes by height, but was no faster at high rates, and tripled the duplicates under
faults (35,874 to 110,513 in 150 seeds), because it stood still behind a gap.

## The position is the reader's own log

The plan was a stored position: the ID of the last bundle that was read from a keeper. Three options were weighed, on paper.

| Option | For | Against |
| --- | --- | --- |
| A stored cursor for each keeper | Exact for that keeper | It costs a write of the settings in each wake with news, and must be ordered after the log's sync. It is stale after any time in the mesh, and useless at another holder. So a second way, from the heads, is needed anyway. |
| An exact walk from the heads at each read, as git does | Stateless and exact | The server parses. A sleeper's message cites history from long ago, so proving that the reader has that takes a walk of hundreds of bundles in each wake. |
| The last few records of the reader's own log | Stateless, durable with the log, valid at any holder, and only index lookups | It can begin too late, and then needs a second request |

The third was built, with the second as its repair. It makes two of the known traps vanish: a position cannot pass a bundle that is not stored, and it cannot
count bytes of another form, since a partial bundle carries a checksum.

Three details came from failing tests:

- **The reader's own messages are no anchors.** A phone deposits and reads at once, so its message is the last in the keeper's log, and the read began after the whole backlog.
  For the same reason a read never begins after the first record above the reader's top.
- **Looking back needs a list of what to skip.** The read begins at the earliest named bundle within 16 records of the latest, since keepers order concurrent messages differently.
  With only the named bundles skipped, a phone that changed keepers at each wake was sent 1.35 bytes for each byte owed. Short hashes of 32 earlier records brought that under 1.25, with all headers.
- **Resuming after the last read is only safe if nothing was dropped.** The first version went back to the lowest wanted ID. A gap is the top of what was lost, so that
  would have fetched a rolled-back commit one round trip at a time.

The walk is the one that lenders already used to find where a borrower's lack begins. Both now share it.

## One stream for each channel

A second stream for gaps would let the main one go on, but all that it brought would be parked, and on a thin line it would compete with the bytes that unblock it.
So a read that has begun too late is replaced. That loses what is in flight, and backs off if it brings nothing.

The cost is that a phone reads from one helper at a time, where it used to ask six. With idle helpers of 4 Mbit/s, 2 MB now take 5.2 s and took under 2.5 s (simulated).
Two tests keep the old bound as an expected failure. Striping by height would bring back the passes. Slices by bytes from one position would work where
all holders have the same chain, and are the next thing to try.

## The watch stayed, and the peek went

Earlier phones depend on the watch, and a follower needs a second keeper's word anyway. So the watch lost its bundles and moved to the second keeper, where it replaces the peek. It also
carries the summons, so the stream holds nothing but the log.

## What the drawn seeds found

- **A trickle is no supply.** A keeper with an uplink of 0.01 to 0.2 Mbit/s admits a short read, and then takes minutes over it. The old keeper had refused, so phones turned to
  helpers or linked after 20 s. The new reader counted as catching up and did neither, and four of the usual seeds with keepers lost messages. Now only a node whose reads bring 12 KB a second puts off links,
  and a read that brings under half of that asks for a helper.
- **An upload that always fails never counted as stuck.** Each new session looked like progress, and the old code escaped only because two keepers happened to fail at once.
  [The bug's file](bugs/upload-that-always-fails-is-never-stuck.md) has it.

## The packer

Keepers used to share a backlog by author, since a late second seat would otherwise pack what the first was about to. Now a later seat packs only on evidence that the first lacks a message, and follows
the first one's feed meanwhile. In the unit test of a backlog of 4,000, each message is packed exactly once with any set of live seats, where the bound had been 1.25 times.
With a crew, deposits still go to the carrier, which is usually a keeper in any seat. So a few percent of an overloaded channel's messages are packed by a second keeper (real, 1,440 phones).

## What was not merged

Holes, loans and backfill were to become one list of wanted IDs. They stay apart, for a reason that was argued and not tried. A list alone brings one generation of ancestors for each meeting of holder and reader, and the loan tests
require that a branch of any length is lent once, in order, in bounded memory. That takes the wish with landmarks, the walk and a queue for each borrower, which is what loans are.
Only the walk is now shared. The real saving is to drop loans, and so the delivery of refused and expired messages between phones that are never awake together. That is a decision about the product.

So `internal/proto` has grown: the feed and its use take more lines than the passes did.

[overload-with-the-feed](overload-with-the-feed.md) has the measurements under load, and what each rule there gained.
