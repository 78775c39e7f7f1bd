# Whom does a woken phone dial?

## The problem

A model acting as tester woke 300 phones beside one server, 1,800 times in all. 16 calls of `Sync` ran out their time beside a server that had at most two links (real nodes).
Nine of those phones held a dormant link that the server had forgotten, and sent only revivals. Four sent it nothing, since a quiet member
leaves lost neighbours to the rosters, which name sleepers for 30 s. And a full server told those that it turned away to forget it.

## Options

These are trials on real nodes, one run each. False successes are the reconciler's fault, and are cured there.

| | Timeouts in 1,800 wakes |
| --- | --- |
| Before | 16 |
| Sleepers withdraw from rosters | 5 |
| `Sync` dials the invite's addresses | 0 |
| The server has room for 4,096 | 0 |

We took the third, and a narrow form of the fourth. Room for all would make the server nearly everybody's anchor, since rosters prefer public members.
It would then carry every flood, and a public phone would too. So only a summons gets in beyond the room, up to eight times the limit, and only while the channel is quiet.

A summons also dials the public members that the phone knows, since its invite may name a phone. It waits 0.45 s first, so a `Sync` that a neighbour answers dials nobody.

## What went wrong on the way

- **A summons joined a dial that was under way,** and kept its hello, which a full server ignores. Of 192 phones that woke at one instant, 18 never linked (simulated). It now replaces that dial, and all link within 5 s.
  The last 64 take over 3 s, since a member holds only 64 handshakes at a time.
- **An invite may list one host at several addresses.** A dial to the second replaced the link to the first at each turn. Such a dial is now dropped, and the address is remembered.

## Left open

A server that is not in the invite, and that the phone has never met or heard of, is found only by a roster.

The tests are in `internal/net/mesh/summon_test.go`, and the case is `sync/woken_phone_dials_server`.
