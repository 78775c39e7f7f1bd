# A brief waker never searched for a head that only its neighbours named

- **Found by** `skein-lab fuzz --brief` at 027ec258, seeds 56002365 and 56002942.
- **How it showed** (simulated). The keepers had lost the channel, or were full. After 40 minutes a phone had added up 2 s of the search's 27.
- **Cause.** A gap opens at once only if keepers deny its ID, and otherwise after 3 s of links. Keepers without the channel deny nothing, and none was asked about a neighbour's head.
- **Fix.** Keepers that have lost the channel count as denying whatever stays awaited for 250 ms. Neighbours' heads count too, then and while keepers name what they could not take. A full keeper names the lost heads that it has heard of.
- **Test.** `TestBriefWakesAddUpToASearchForAHeadThatKeepersCannotTake`. Its story of a loss was seen to fail before. The quota's half rests on seed 56002942.
- **Cost,** by the code. In such channels a search begins up to 3 s sooner.
