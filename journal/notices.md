# How does anybody learn that a witness was cut off for a moment?

**The problem.** An always-on member that expects no packet cannot tell a short cut from a quiet spell. Phones confirmed a message in that time and slept, and the server then told the next phone that it was up to date
([the bug](bugs/short-cut-goes-unnoticed.md)). [We had called that impossible to fix](limits-that-were-bugs.md#two-histories-that-look-alike), but that argument has no introducer in it. With one, somebody has heard from the writers.

| Option | Verdict |
| --- | --- |
| The server sends a keep-alive every second or two | Not built. It costs that for ever, misses shorter cuts, and misses a cut between the phones and the server alone. |
| The introducer says who has registered, and the server vouches only if it has met them all | Not built. Writers that were already linked do not register, and a phone with many channels registers only one at a wake. Each phone that wakes for too short a time to link would stop the server's word, though it wrote nothing. |
| The same, but the server only waits its usual 40 s | Not built. Sleeping holders do not return in 40 s, so the wrong answer would only come later. |
| The author leaves the ID of its confirmed message at the introducers, and the server asks for those before it answers | Not built. It puts a round trip before each answer, and helps only beside a server. |
| **The same, but the asker checks** | Built. The question runs beside the one to the neighbours, and the answer to the wake's own registration usually serves. It covers any witness, such as two servers that were cut off together. |

A notice names a message and not a time, so the length and kind of the cut do not matter, and a cut in which nobody wrote costs nothing.
It rides in a registration, which is already repeated until it is answered, and already proves its address. Both ends of 0fe3b940 ignore the further bytes.

**The cost.** In a channel with no keepers, each confirmed post costs one registration at each of up to three introducers, at most about one a second for each author. A `Sync` costs one too, unless an answer has come within the last second.
The first `Sync` in an introducer's outage waits until the node has given that up, or for 2 s. For 40 s after all introducers have restarted, a waking phone's `Sync` takes 10 s and says `nobody`.
If all holders of a noticed message vanish, each `Sync` does that for one to two days, unless every member answers. An introducer now sees when a member posts.
A notice is sealed and not signed, so a banned member with a modified program can cause that delay too. A signature would more than double its size, and leave room for five in a packet.

**What it cannot know.** No notice exists if the writers reach no introducer, if they or the introducer are of 0fe3b940, or if the one packet is lost and the author goes at once.
A notice is lost at the introducer's restart unless its author is awake, after a day, or once eight other authors have written. A busy channel of 100 members leaves none, because its messages would flood the introducers.

**A side find.** The change moved the random draws of `TestOnlyAFreshRosterReleasesTheLastLeaver`, which then failed. After a long outage a leaver asked its introducer with one packet every 40 s, so one loss passed the test's minute.
That happened on 2 of 30 seeds at 0fe3b940, and on 5 of 30 with the notices. Such a request now goes twice, and the slowest of the 30 took 49 s (simulated).
