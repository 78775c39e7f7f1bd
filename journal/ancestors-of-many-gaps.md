# Why did members go without a message that a connected member held?

Two fresh drawn seeds ended so. Neither involved the budget for search frames or the naming of side heads: neither ever acted in them. All this is simulated.

**83008218 (fixed).** Members that keep 3 KB return after leaving, and one gives up 117 trimmed gaps at once. Nine deliveries of their ancestors never happen, also if the run goes on to 400 s. The gaps are reported.
Others offer their old heads meanwhile, but a member follows only the latest 64 such IDs, and the run dropped one from that list 687 times. With room for 256 none is dropped, and the seed passes.
That changes the run from its 21st second, so it is evidence and no proof. We did not raise the bound, which only moves the threshold. Our guess was that a member should give nothing up while it has had to drop an offer.

A trace showed that guess to be beside the point. Only 13 heads were offered in the whole run. The list of 64 also took every trimmed ID that the member heard of, and over 100 of those came within 5 s.
They pushed out two offered heads whose distant holders it was still dialling. An offer is taken only once, so it never came back, although it stood for another 45 s.

Offered heads now have a list of their own. Reading on showed three more places where IDs that nobody holds crowded out one that can be had:

| Place | Was | Is |
| --- | --- | --- |
| Room for an offer | Under 256 searches of any kind | Under 256 offers |
| Searching for an offered head | Waits while 256 gaps are open | Does not wait |
| Heads that one member offers | 64 | As many as there is room for |

`TestOfferedHeadsAreFollowedHoweverMuchElseIsLacking` scripts these, and its three cases fail on the old code. Holding every give-up while an offer has no room was not built: offers stand for as long as the gaps do, so neither would end.

**83009438 (a delay).** Requests for two IDs that nobody held gave a member's only link five strikes. A link with so many is asked only for what a parked message waits for, so that neighbour's other heads were not fetched.
The simulator ended the run 0.3 s after the give-up. Run on, the message comes 36 s later, and every promise holds. [It is fixed.](bugs/strikes-on-the-only-link.md)
