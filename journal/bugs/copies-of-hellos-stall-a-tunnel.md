# Copies of hellos stall a tunnel

- **Found by** tracing four drawn seeds of `skein-lab fuzz --brief --tunnels`, in which a phone never got some messages. All figures are simulated.
- **How it showed.** Each phone that stayed behind had a round trip of 260 to 380 ms, a loss of 13 to 28%, and wakes of 2 to 4 s. Opening the tunnel took three round trips of each wake.
  What was left should have held three to seven more. In seed 91740029 the phone made 141 fetches and got 6 answers.
- **Cause.** On UDP a node sends each hello twice, and again every 170 ms, because any packet may be lost. It did the same in a tunnel, which loses nothing.
  Three keepers then sent up to 18 welcomes. TCP delivers in order, so if the line lost any one of those, every later packet waited for its repair.
  At 28% loss, one of 18 packets is lost twice in a row in three wakes of four, and that costs nearly a second. Links had the same fault.
  Also, dials that had begun while the tunnel was opening waited for their next round once it was open, which cost up to 0.75 s.
- **Fix.** In a tunnel a node sends one hello, and waits a second longer for its welcome. A silent keeper is still reported after that one try. Dials begin again at once when the network changes.
- **Tests.** `TestATunnelCarriesOneHelloAndOneWelcome` and `TestADialThroughATunnelSendsOneHelloInARoundTrip`, both seen to fail, and `TestADialBeginsAgainAsSoonAsATunnelHasOpened`.

## What each change gained

The table has the deliveries that never happened, in seeds that had failed at some time. Any change draws a run anew, so one seed's figure says little.
The seeds were also chosen because they failed, which flatters every change.

| Seed | Before | One hello for a session | And one for a link | And keepers named in a neighbour's first word | And no spare packets in a session |
| --- | --- | --- | --- | --- | --- |
| 63241 | 7 | 0 | 0 | 0 | 0 |
| 72000081 | 1,556 | 1,329 | 1,298 | 1,322 | 965 |
| 72000177 | 814 | 214 | 532 | 546 | 194 |
| 72000228 | 586 | 278 | 217 | 287 | 449 |
| 72000345 | 212 | 0 | 0 | 0 | 0 |
| 91013994 | 238 | 163 | 115 | 114 | 105 |
| 91016981 | 33 | 0 | 0 | 0 | 0 |
| 91019992 | 74 | 74 | 65 | 62 | 48 |
| 91740029 | 21 | 13 | 0 | 22 | 34 |
| 91740168 | 290 | 0 | 0 | 345 | 0 |
| 91740219 | 257 | 90 | 184 | 0 | 436 |
| 91740246 | 25 | 19 | 15 | 24 | 24 |

The first change lowers 11 of the 12. The last two show no gain, and are not kept.

On 150 fresh seeds, from 93100000, the fix did not lower the number that fail: two failed before it, and three with it.
In those two the lost deliveries fell from 424 to 273 and from 462 to 215. The third lost 12, to a phone that joins from now.

## What is left in the four seeds

The fix gives each wake more round trips. It does not make the wakes add up, and each seed also has a step that starts again in every wake.

| Seed | That step |
| --- | --- |
| 91740168 | The phone lacks a low branch. Each fetch by height comes back empty, and it then asks for one ancestor in each round trip. It gains a message or two in a wake. Reading the keeper's log from a position removes this. |
| 91740219 | A page counts only when it is whole, and 13 of 87 fetches ended within their wake. A stream removes this, since every byte that has arrived in order counts. |
| 91740029 | The messages have expired at the keepers, so the phone must borrow them from another phone. That takes a look, a fetch that comes back empty, and two calls about the loan, all in one wake. 4 of its 80 calls about loans were answered. |
| 91740246 | Six phones are still joining, five of them from now. Learning the fleet takes a link, two frames, a handshake and a call. Choosing a start takes a link, the heads of three neighbours and the download of a cut. Nothing of either is stored before it ends. This has nothing to do with fetching. |

Seeds 91740029 and 91740246 [have been fixed since](newcomers-wakes-never-add-up.md), and had further causes.
With the feed, 91740219 passes. In 91740168 the low branch arrives, and the phone then fails to end its search for a message that nobody holds any more, since that needs links.
`TestSeedsThatShowOpenBugsOfBriefSleepersInTunnels` has that seed.
