# How are searches kept from feeding a jam?

On saturated real machines, searches took a tenth of all CPU, and 1,429 held messages were reported as missing. We infer that a full member refused each search, and that a minute of refusals was taken for a holder out of reach.

We had [feared](short-of-cpu.md) that a budget would let a search end before it had crossed the channel. So a member that has been out of budget for 3 s refuses every search, and refusals under overload no longer add up to a report.
It then keeps to three searches of its own, since renewing 256 would keep it overloaded for good.

| Simulated, seed 1 | Search frames a second, late in the jam | Pairs lacking at the end |
| --- | --- | --- |
| 300 members, 80% asleep, 150 messages a second, 4 ms a packet | 350, now 60 | 566,000, now 396,000 |
| `short-of-cpu.toml` | 420-450, now 50-70 with a draft | 98,000, now 104,000 |

**So the storm is bounded, and the jam is not cured.** Neither run had a false report, before or after, so only scripted tests show that part.
