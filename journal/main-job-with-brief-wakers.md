# The main job, with phones that only wake briefly

A model acting as tester ran `cases/recorded/main_job.py` on real nodes: 50 phones and three keepers in one channel, at about 300 messages a second, with 15% loss and kills.
Half of the phones were never awake for 5 s, also while the run settled. It had twelve cores, which other work shared.

| Arguments | Result |
| --- | --- |
| `1 secs=45,rate=306` | Every checked promise held in 13,632 messages, 681,600 entries and 232 Syncs, through 102 kills of phones and 4 of keepers. It settled within 10 s. |
| `2 secs=60,rate=306,trip=80,nat,hasty` | No promise was broken. It settled in 20 s. |
| The same again, on a crowded machine | No promise was broken, but it jammed: awake phones got 167 messages a second, and it settled after 132 s. |
| `3 secs=60,rate=306,trip=80,nat,owned` | It jammed from about 20 s on, and was still draining 105 s after the load. The cores were 21% idle then. |
| A fourth run with that delay | It had not settled after 150 s. |
| A fifth, with bd7c819 | It jammed too, at 195 messages a second. |
| A sixth | Every checked promise held. It settled in 11 s. |

So the job keeps up with no added delay, and did not in four of six runs at a round trip of 80 ms. [The cause](jams-with-keepers.md) has been traced since.
