# Should the stream name known authors briefly?

**Not built.** A key is 32 of a message's 246 bytes, and a reference would be 3. We measured the most that this could gain, and worked out who would get it.

The oracle makes payloads 28 bytes shorter. Simulated, `peak.toml` at 600 members, seeds 11 and 12:

| | Mbit/s | Packets a second |
| --- | --- | --- |
| As it is | 1.43 / 1.42 | 248 / 247 |
| Every author known | 1.28 / 1.27 | 234 / 234 |

The share of messages whose author is known, by arithmetic, at a skew of 0.5:

| Known from | 50 members | 500 | 20,000 |
| --- | --- | --- | --- |
| The same bundle, as now | 0.25 | 0.04 | 0 |
| The last 4 s | 1 | 0.89 | 0.11 |
| All of a 30 s run | 0.97 | 0.93 | 0.27 |
| The last 65,536 messages | 1 | 1 | 0.94 |

A short memory is simple, and would save a tenth in `fifty.toml`. But the only channels of `kestrel.toml` that pass five messages a second have 20,000 members, and there it saves 1%.

A long memory takes every member 550 KB of keys. Those must be stored, or read from 16 MB of log at each start, and phones restart every five minutes. A member from now, or one that trims, must fetch them.
Until it has them, it cannot even hash a live bundle, so it can neither check nor relay one. A member that is behind is in the same place, so a backlog would turn relays into askers.
For all that, the peak would still miss 1.1 Mbit/s and 160 packets.
