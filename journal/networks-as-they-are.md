# Networks as they are

The first socket was right on one Linux host with one address. Reading other projects' bug reports gave a list of where it
was not, and each was reproduced before it was fixed. Nothing here ran on a phone: Linux network namespaces stood in.

| Fault | Options | Chosen, and why |
| --- | --- | --- |
| Two folders with one key had one member ID, so an introducer never named one to the other | An ID from the instance; from the folder's mark; a clash reported by the introducer | The last two. An ID for each start would leave a stale registration after every restart. The mark alone fails for a copied folder, and for two of format 1. |
| A host answered from another address than the one asked | Always answer from the last address asked; only if the remote spoke first | The second. The first would hold a phone to its old address after its route changes. Answers of introducers are also matched by nonce alone. |
| IPv4 addresses were useless behind NAT64 | Translate in the protocol; at the socket, once a write finds no route | The socket, so that invites and contacts hold only IPv4. The well-known prefix is tried at once, and DNS corrects it. |
| An introducer given by two addresses listed a member at each in turn, and refused to relay for the other | Merge addresses by name; by the rank that it gives | By rank, which is random and so the same only at one server. It works for two literals too. |
| iOS takes sockets away | Bind again at every `Wake`; at the errors that show it | At the errors. A wake always writes, and binding for nothing would drop what is queued. |
| The clock stops in sleep | `CLOCK_BOOTTIME` as the protocol's clock; compare with the wall clock | The comparison, which works on every system and in the simulator. On Linux the timer also counts sleep, so that it rings on resuming. |
| Mappings shorter than 27 s | Shorten for all; infer from lost links; ask for a late echo | The echo. A NAT that keeps its ports shows no other sign, and 9 s for all would triple the idle cost. |
| An invite held the first three interfaces | Match names such as `docker0`; rank by flags, route and netmask | Ranking. With nine container networks and a VPN, real nodes did not meet before and do now. |

An edition decides between two lists of introducers. A wall-clock time was the other choice, and would let one phone with a
wrong date fix the list for years.

## What earns its place

Real, on a crowded 32-core machine, so only the ratios mean much.

| Code | With it | Without | Benchmark | Kept |
| --- | --- | --- | --- | --- |
| Raw calls in `udp` | 78-83 µs of CPU and 1 thread switch for a lone packet, sent and read | 117-143 µs and 3 | `BenchmarkSparsePackets` | Yes |
| Own X25519 for the handshake, least of 12 runs | 318 µs | 409 µs | `BenchmarkHandshake…` | Yes. It also survives a forged welcome with a weak key. Its comment had claimed a half. |
| curve25519-voi, a signature in a bundle of 15 | 35-37 µs | 82-106 µs in `crypto/ed25519` | `BenchmarkVerify…` | Yes. The standard library has neither batches nor ZIP 215. |
| `crypto/ed25519` | | | | Yes: it signs, and its key type is in the API |
| ed25519consensus | | | | No. It was only a test's oracle, and the test now states those verdicts itself. |

The timer file was not measured again. [cpu.md](cpu.md) has its gain, and it is now also what rings after a sleep.
