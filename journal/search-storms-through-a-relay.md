# Why did searches keep a relay full for seven minutes?

Drawn seed 81201018 at size 3 has 132 phones, all behind NAT and 69% symmetric, so most links go through one introducer. A burst of 235 messages a second, with no carrier, overloads it.
The channel needed 460 s to come to rest, at a80de10 too. All figures are simulated, on that one seed.

**Cause.** Late messages became about 400 standing searches at each member. A member repeats a search's state on each link until that is echoed, and holds back only when its own uplink is full.
The relay was the bottleneck, so it never did. The phones sent 450,000 search frames a second, 96% of all bytes. The loss that they caused kept them repeating, and starved the repair that would have ended them.

| Change | Deliveries by 60 s | At rest after |
| --- | --- | --- |
| None | 56,000 | 460 s |
| Oracle: no searches | 90,000 | Never: some gaps need one |
| Repeats back off twice as rarely each time, up to 12 s | 74,000 | Not in 110 s, and the storm stayed at 350,000 frames a second |
| 20 frames a second over relayed links, apart from replies | 101,000 | 141 s |
| 100 such frames | 102,000 | 83 s |
| **50 repeats a second over relayed links, with first frames free** | 92,000 | 116 s |

We first thought that a better back-off would do. But any echo resets it, and a member had thousands of pairs of a search and a link.

We kept the last, though it is slower than the two before it. It never delays a search's first frame to a neighbour, and changes nothing until a member repeats over 50 a second. Searches take turns at the budget.

**What is left.** A member's own search cannot end while a neighbour has not joined it, so there the budget only delays. But a member that passes a search on may now be slower to repeat a lost frame,
and the seeker does not know. In such a storm a holder beyond that link can be found after the report, which is then withdrawn. A full uplink has the same effect. This seed reported nothing missing.
Direct links that share a queue have no such budget.

`TestManySearchesRepeatLittleOverRelayedLinksAndAllGetTheirTurn` fails without it: 24,000 frames in 10 s, against at most 600.
