# Keys that last, and confirmations that are recorded

## Keys

An app that replayed 30,000 keyed sends after a crash got duplicates, since only the last 10,000 keys were kept. A key
must last while its message is in the log, and the log has no bound, so keys cannot stay in memory.

| Option | Why not (worked out, not built) |
| --- | --- |
| A map in memory | At least 68 bytes a key: over 200 MB for 3 million |
| A hash table on disk, written in place | A batch of 4,096 keys dirties up to 4,096 pages, and a torn page takes old keys with it |
| One table for each 4,096 keys, never merged | 730 files to search for each new key at 3 million |
| Merging without a limit | One commit would write 400 MB |
| Sorted tables, merged by eights up to 262,144 keys (chosen) | |

Keys are hashes, so a search guesses the page from the key, and needs no index or filter in memory. Each table is two
files, because no peer can give a key back. Real disk, warm cache, a busy machine, one run, at 19beb52:
`go test ./internal/store -run '^$' -bench Keys`.

| Keys | Tables | On disk | A new key's lookup | Open | Slowest commit |
| --- | --- | --- | --- | --- | --- |
| 30,000 | 7 | 141 B a key | 89 µs | 1.4 ms | 24 ms |
| 3,000,000 | 18 | 137 B a key | 257 µs | 2.4 ms | 288 ms |

The slowest commit is the merge that comes once in 262,144 keys. If both copies of a page are lost, its keys count
as unused and the status shows an error. To refuse them would stop for good an app that retries under the same key.

## Confirmation

"Confirmed" used to mean "in the log and not in the outbox". Cutting the outbox in half confirmed messages that
nobody else had. Its two copies of an entry stood side by side, so one bad stretch took both.

| Option | Cost |
| --- | --- |
| Two files, both synced | Two syncs for each send |
| One copy in each of two files, one synced | A power loss and one bad byte lose a message that the old layout kept |
| Two copies in a synced file, and a third in one that is not (chosen) | Two more writes for each commit, and no more syncs |

The spare is used only where the first file shows damage, so an ordinary crash brings nothing back from it.
If both are damaged, the log is searched for this key's messages that neither accounts for.

The first idea for that was a confirmed height for each chain. But entries can have equal or falling heights, and
are confirmed out of order. The file records an index of the log instead, up to which all are confirmed, and names
each message after it. One more trap: a second device with the same key has own messages in its log and no outbox,
which looks like a lost file. So the first such message makes an empty outbox.

That left two holes. With both files deleted and all own messages in sealed segments, nothing showed that there had
been an outbox. And two files that are whole, but older than the log, showed no damage at all. Both read as confirmed.

| Option | Why not (worked out, not built) |
| --- | --- |
| A flag in the manifest that the log has own messages | It covers deleted files and not old ones |
| Search the log at each start | A start would take time in step with history |
| Rewrite the outbox at each seal | A sync on the protocol's goroutine, every few seconds under a small limit |
| Each seal appends to the outbox how far it accounts for the log (chosen) | |

A start searches the log past that index, which with a sound outbox is only what it reads anyway. A folder of format 1
is searched whole, once. `TestOutboxFilesThatAreGoneOrOldConfirmNothing` draws the files' age and the segments' size.

One case stays: own messages that come back from other members to a restored folder read as confirmed with no receipts
asked for. Another member did have them. Taking them into the outbox while the node runs would also have two copies of one
disk confirm all of each other's messages.

## Keys after a restore

A restored folder got its own later messages back but not their keys, so a client's retry posted twice.

| Option | Why not (worked out, not built) |
| --- | --- |
| Four bytes of an HMAC of the key in the nonce, and compare payloads | Two keys with one nonce and one payload would drop a message in silence. Among 80,000 keys, two probably share a nonce. |
| Sixteen bytes of it in each keyed message | 4% more bytes for everybody, for a rare event |
| Hold each keyed `Send` after a start until the node has caught up | A node could not send offline |
| The four bytes to find the message, and the whole HMAC as the added randomness of its signature (chosen) | |

Signing the message again gives the same 64 bytes only for the same key, so the answer is exact, and the format is unchanged.
A folder that has never met such a message makes no extra lookup. A retry that comes before the catch-up still posts
twice, and no design that sends offline can prevent that. A wiped folder has a new mark, and knows none of the old keys: without
the mark in the HMAC, two devices with one key would take each other's idempotency keys for their own.

## A lost segment

With its index, a lost log was already fetched again, but one bundle for each read, with a sync each, and without the
records' heads. Now the first bad read lists the others, a commit syncs them together, and the heads are rebuilt from
the index. Listing 1,024 at a time was a wrong guess: the fetcher takes 256, and going through the rest after each
arrival took so long that the test did not end in 100 s. With 256, and a pause of 20 ms, it takes about 1 s. Simulated,
`go test ./lab/sim -v -run LostOrCut`: 8,192 lost records are back in 22 s, and half of them in 11 s.

Without the index nobody knows what the segment held. The store used to trim through it, which also threw away all
before it. Filling the hole in place would keep later positions, but an arrival does not say whether it belongs there.
So the log is cut at the hole, later positions are stale, and the later segments are delivered again from the
member's own disk. That takes 6 to 8 s in the same test, since it is an ordinary catch-up.

Packing changed what is sealed. 9,000 short messages used to be 9,000 records and sealed a segment. Packed, they were all in
the last segment, where a cut makes positions stale. A segment now also closes at 8,192 entries, or as many as precede it. A fixed
8,192 would make five times the files in the busiest channel, and doubling adds three.

## A channel that cannot be opened

The first rule for `Join` was to move such a channel's files away on any error but a lack of room. Drawn seeds showed
within minutes that two failed syncs in a row then hid sound files, with unsent messages in them (1.3% of seeds).
Now only content that is another channel's or a newer version's is moved.
