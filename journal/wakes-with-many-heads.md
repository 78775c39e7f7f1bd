# What does a wake cost in channels with many heads?

Figures are real, from `skein-bench keeper` with 1,000 channels and the keeper on one core of a busy machine.

## The problem

A keeper served 12,600 wakes a second when it had just started, and 4,200 after the benchmark's sends. Those had left a look with twelve heads on average. [The bug's entry](bugs/wakes-with-many-heads.md) has the cause.

The heads stay many because only a later message or bundle can cite them, and a keeper writes nothing of its own. So a channel that falls silent after a flurry keeps its heads, and every phone that is up to date has the same ones.

## Options

| Option | Verdict |
| --- | --- |
| The look holds a digest of the phone's heads | On paper: it must be as long as an ID's hash, since `Sync` rests on it. The looks of a subscriber with 15 channels then no longer fit beside its ticket. |
| The answer always holds only a digest, and the phone asks for the list if it differs | On paper: every wake with news in a channel of two heads would take a round trip more. It would also flatter a benchmark that does not fetch the news. |
| **The look holds one byte of the digest, and the answer all of it if that byte fits** | Kept. One look in 256 that has news, in a channel of several heads, takes a round trip more. |
| **Pad the hello for as many heads as the phone has** | Kept. With news in one channel of 15, a keeper served 11,960 of 12,000 wakes a second with it, and 3,910 without. It costs such a phone up to about 290 bytes in each hello. |
| Put the ticket first in the welcome | Written, and dropped unmeasured. It pushes an answer out, and a ticket must not cost a wake a round trip. |
| **The phone asks for a ticket that had no room** | Kept. It takes one more packet each way, in place of a full handshake at the next wake. |
| The keeper merges the heads with an empty bundle | Not built. It would change the log, and send every sleeper something to fetch. |

## Results

The builds took turns, three times, and 17,000 wakes a second were offered for 1.5 s. The phones were up to date, and sent hints to both builds.

| Thousands of wakes served a second | One head | Twelve heads | Ratio |
| --- | --- | --- | --- |
| 0fe3b940 | Not run in this series | 5.3 / 4.1 / 4.7 | |
| Now | 16.5 / 16.4 / 16.0 | 16.8 / 14.6 / 15.3 | 1.02 / 0.89 / 0.96 |

**A phone that lacks twelve heads in each of its 15 channels still costs three times as much:** 3,650 of 12,000 wakes a second, and 4,145 before. Its answers take 4 KB, and no welcome can hold that.
Such a phone goes on to fetch 180 messages, which the benchmark leaves out.

In one run of that load the measured keeper's process was gone at the end, with no output. It did not happen again in the one repeat, and we do not know why.
