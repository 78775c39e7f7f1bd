# An acknowledged hand-over

All figures are simulated, with one seed unless more are given. The scheduler, the stripes and repair were rewritten
at the same time, so a pair of figures is from two builds a few minutes apart, and may include their changes too.
[carriers.md](carriers.md), [overload.md](overload.md) and [hostile-members.md](hostile-members.md) tell of the design that this replaced.

## The problem

An author could not tell a lost message from a queued one, a refusal or a dead carrier. Eight blind copies, reminders,
scouts, rations and a caretaker made up for that, with 90 constants. Any member could name any crew. We had thought that
an acknowledgement costs a round trip. It does not, since nothing waits for it.

## The brake

The carrier must slow to what members can take, and no single uplink shows that. Each hand-over now says how far its author has come.

| Rule | Result |
| --- | --- |
| Cut by a quarter at each late sample (c55289b) | A queue of seconds is reported for seconds, so the rate fell to its floor. |
| Go to 80% of the rate at which authors deliver (704d8dd) | One lost bundle stops delivery altogether, and the rate crashed again. |
| Fall by half at most, and double back (b61d979) | A story of 3,000 messages/s passed on nine seeds of nine. Before, one had read 1,828 of the 3,500 required. Goodput on 2 Mbit/s uplinks was then 402-407 messages/s from 600 to 1,200 offered. |
| **Count what is parked as delivered** (c6d691b) | A drawn world with outages: p99 14.5 to 5.9 s. Seeds differ by a factor of two there, and other parts moved between those runs. |

Counting what is parked had a fault of its own. At three times the capacity members parked much and delivered nothing, the lag read 0,
and the backlog had not drained 110 s after the load. Parked messages now count for 4 s only. That run then drains, at 350 messages/s.

We then switched the brake off in three scenarios, on three seeds each, and no figure moved by more than the noise. On
phones' uplinks the carrier's own queue is the first limit. The brake is kept for when it is not, as with a server as carrier;
`batch` has a scripted test of that. The run at three times the capacity needs it too. Raising its floor from 12 to 40 KB/s cost 5% of goodput.

Bundles are capped at what the uplink sends in 120 ms. Goodput in the first 30 s at 900 offered, three seeds: 290-336
with 60 ms, 352-370 with 120 ms, 281-375 with no cap.

**Refusing `Send`.** By the age of the outbox, an offline author and a paste look like overload. So three things must hold: the carrier says that the
stream is full, no one author holds half its pool, and this author's queue has grown in two periods of 5 s.

## A burst in a channel with no crew

The old design kept a crew for minutes after any join, which flattered every scenario. Now only 1,500 members or more keep
one in silence. That has a price, and it decided the p99 of most small scenarios when it was measured:

| p99 in ms of the first 5-8 s | With a crew in place | From silence |
| --- | --- | --- |
| `fifty` | 338 | 514 |
| `peak`, 500 members | 416 | 795 |
| `jitter` | 1,446 | 3,785 |

The time goes to the slowest of the 70-180 solo messages that begin the burst, since all later ones cite them. Later work
on the flood brought `jitter` as a whole to 1.5 s. What was tried on the carrier's side:

| Idea | Result |
| --- | --- |
| Hold messages while the election runs | Worse: the first second of `fifty` 590 to 770 ms, of `peak` at 500 934 to 1,180 |
| Put copies of the solo messages in the first bundles (704d8dd, removed in dfd5315) | Worse. Three seeds: `peak` at 400, 715-942 ms without and 1,286-1,708 with. Each rival candidate published them too, over links with no stripes yet. |
| Repeat a new roster sooner; ration solos harder | No fewer solos, and less goodput |
| **Stand in the order of the census** | Random timers gave up to 15 candidates among 500. The highest entry of the sketch names one or two members at once, with no message. |

## Two streams

A roster that names nobody real never displaces one whose bundles arrive, so the caretaker is gone. When a partition heals, both are real.

| Rule | Seeds on which the larger side lost its carrier, or both stayed |
| --- | --- |
| By the rate at which live bundles arrive | The other side's come as history, so neither saw the other and each outbid the other every second |
| By messages in a bundle: smoothed, as a mean, as a geometric mean | 3 of 12-16 each. A thin side's bundles are further apart, and its first holds a backlog. |
| **The senior stays unless the other is 2.5 times as full** | 0 of 12 |

Keeping both carriers until the branches had merged was worse after a split of 70 s: p99 2.0 to 3.7 s, and 5.6 to 6.5. Members that
finish the fetch before their carrier cite what it lacks, whichever carrier that is. This is still open.

## A weak downlink

The story of a carrier with a 2 Mbit/s downlink had been eased to 1.2. With three copies in place of four, that line
is 57% full, and shows no queue: round trips rose by 2 ms. But on such a line no run of packets can arrive much faster
than the mean. That ratio is 0.1-0.2 on a roomy line and 0.56-0.59 on this one. With it the story passes on 12 seeds
of 12, and without it on 2.

## Faults of our own

- **Meters that outlast their burst.** A second after 4,500 messages, a lone one waited 0.4-0.8 s on real nodes, for a ration and for a new crew. In a lull it now goes alone: 3-10 ms.
- **Backoff for each message.** A returning author's messages kept the timeouts of its outage, so each loss stalled its whole backlog. Ending the
  backoff at the first answer took `returning-author` on four seeds from 435-7,438 ms to 801-1,942.
- **Fallback as a new bundle.** In `starved`, members that lagged wrapped messages that were published already, and all had to fetch
  those bundles. Sent as they are, they are dropped by whoever has them. The runs ended after 116-129 s, against 143-156, on three seeds.
- **Replacing a slow carrier.** Under overload every carrier looks bad, and `starved` issued 515 rosters. Changes now back off, and a carrier that answers is not reported: 48.
- **A large message waited for the one before it** to come back through the stream. It now waits only for the answer.

## Goodput against offered load

Fifty phones on 2 Mbit/s uplinks, which can deliver about 470 messages a second, start from silence and are offered 200 to 1,200
for 60 s. Simulated with one seed, and recorded at c78772a. Every message that `Send` took was delivered.

![Goodput against offered load](../docs/images/saturation-goodput.svg)
![The p99 wait against offered load](../docs/images/saturation-wait.svg)

| Offered a second | 200 | 300 | 400 | 600 | 800 | 1,200 |
| --- | --- | --- | --- | --- | --- | --- |
| Goodput a second | 195 | 291 | 384 | 453 | 477 | 479 |
| Wait of those taken, p50 / p99 in s | 0.30 / 1.2 | 0.39 / 1.1 | 0.65 / 5.4 | 2.0 / 35 | 5.1 / 47 | 11 / 63 |
| Refused | 0 | 0 | 11 | 16% | 29% | 46% |

```sh
for r in 200 300 400 600 800 1200; do
  sed "s/200.0/$r.0/g" scenarios/saturation.toml > load.toml
  skein-lab sim load.toml --json > load-$r.json
done
skein-lab plot --load --out saturation load-*.json
```
