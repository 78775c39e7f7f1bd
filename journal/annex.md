# How do keepers copy what is not a message?

**The problem.** The siblings' feed named heads. Records came by the channel's own link, subscriptions by the pushers' questions, and spare passes not at all.
"Ready" waited for none of these, so replacing three keepers in a row lost bans with no fault.

| Option | |
| --- | --- |
| Bar a channel while its digest differs from a sibling's | Two keepers can differ for good: one has no gateway, or has refused a record over a quota. |
| Wait until the channel's link has compared records | It exists, and old keepers speak it. But a keeper dials 100 times a second, and a link carries no records once the fleet is banned, so one channel could keep a keeper from ever being ready. |
| The visitor's question about records | It leaves out joins, and starts over at each call, so it can fill every answer with what the asker has. |
| **One pass over sets, inside the polls** | One format for passes, records, subscriptions and introducers. It has a cursor, so it ends under load, and cuts a record of 1 MB into pieces. |

The first three were argued from the code, not built.

A sibling of bd7c819 names no digest. For each entry of its feed, a new keeper asks for the ticket and puts the visitor's question. Joins and subscriptions then come as before.

## Wrong guesses

- I counted every comparison as a debt. With an old sibling and a busy channel there is always one, so a keeper could never have covered for a dead third during an upgrade. Only those that bar count there.
- I let a keeper act only once the annex was on disk. A full disk then shut all members out at the first ban. A view needs the disk, and a deed only the knowledge.
- That change at once let a thawed keeper push redacted text, since pushes went by stored records, as an app does. They now go by all.

## Cost

Three real keepers held 6,000 empty channels, half of them owned, on tmpfs and four cores in all. Each was restarted in turn, with the builds alternating over two rounds. Times are in seconds.

| Start | Until it listens | From then until `/healthz` passes |
| --- | --- | --- |
| bd7c819 among its like | 1.4 to 1.9 | 0.89, 0.52, 0.69; 0.58, 0.52, 0.90 |
| This build among its like | 1.8 to 2.4 | 1.75, 5.59, 0.59; 0.38, 0.62, 0.39 |
| A rolling upgrade | 1.6 to 2.3 | 1.24, 1.17, 0.55; 1.39, 1.16, 0.22 |

The first round came a minute after the channels were made, with a compiler on the same cores. I did not trace its 5.59 s.
