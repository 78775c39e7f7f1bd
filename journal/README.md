# Journal

One file for each design decision: the problem, what was tried, the numbers, and the wrong guesses. The figures
are those of the commits named. [docs/performance.md](../docs/performance.md) has today's.

The five in bold, in order, say why Skein has its shape.

| Order and delivery | The question |
| --- | --- |
| [go-waku-bottleneck](go-waku-bottleneck.md) | What gives out first in the existing system? |
| **[last-k-or-all-heads](last-k-or-all-heads.md)** | Does citing the last few messages, as SDS does, keep the order? |
| [bloom-or-exact-summaries](bloom-or-exact-summaries.md) | Can a Bloom filter acknowledge a message? |
| [receipts](receipts.md) | What proves that others have a message? |
| [app-api](app-api.md) | How does an app get each message exactly once across its own crashes? |
| [joining-from-now](joining-from-now.md) | Where does the log of a member who skips the history begin? |
| [hostile-members](hostile-members.md) | How much time can one liar cost? |

| Spreading | |
| --- | --- |
| **[baseline](baseline.md)** | How far does it scale if every author floods its own messages? |
| **[carriers](carriers.md)** | Who packs a busy channel, and what happens when it dies? |
| **[stripes](stripes.md)** | How does a bundle reach 20,000 members through loss? |
| [quiet-channels](quiet-channels.md) | Flood, or lazy push? |
| [pacing](pacing.md) | How fast may a node send, when loss says nothing? |

| Repair | |
| --- | --- |
| [rebroadcast-or-ask](rebroadcast-or-ask.md) | Timed rebroadcast, as in SDS-R, or asking one neighbour? |
| [catch-up](catch-up.md) | How to fetch 180,000 messages in 20 s? |
| [overload](overload.md) | Why did a late channel collapse, and what slows it down instead? |
| [citing-under-the-floor](citing-under-the-floor.md) | May a member deliver what rests on history that it does not keep? |
| [herd](herd.md) | What if half the channel catches up at once? |
| [many-heads](many-heads.md) | What do side branches cost? |

| Network and disk | |
| --- | --- |
| [neighbour-sets](neighbour-sets.md) | How to find random neighbours with no list of members? |
| [staying-connected](staying-connected.md) | How does an island find out that it is one? |
| [nat](nat.md) | How do phones behind NAT meet? |
| [idle-cost](idle-cost.md) | How little can a silent phone send? |
| [storage-layout](storage-layout.md) | How to look up any ID in a long history, in little memory? |
| [torn-or-damaged](torn-or-damaged.md) | Is a bad record a torn write, or rot? |
| [driver](driver.md) | How seldom can the process wake? |
| [cpu](cpu.md) | Where does a delivery's CPU time go? |

| Measuring and checking | |
| --- | --- |
| **[gossipsub-comparison](gossipsub-comparison.md)** | Where does Skein win and lose against go-waku's relay? |
| [simulator](simulator.md) | How to simulate 400,000 phones, with one result on any number of cores? |
| [scaling](scaling.md) | What grows with a channel, and what with the network? |
| [judging](judging.md) | How to check every one of 10^9 deliveries? |
| [what-the-simulator-found](what-the-simulator-found.md) | Which bugs did stories and drawn seeds find? |
| [independent-check](independent-check.md) | What does a check written from the documents alone find? |
| [real-processes](real-processes.md) | How to measure a real node without measuring the lab? |
| [real-machines](real-machines.md) | Do separate machines agree with the simulator? |
