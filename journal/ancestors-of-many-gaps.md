# Why did members go without a message that a connected member held?

Two fresh drawn seeds ended so. Neither involved the budget for search frames or the naming of side heads: neither ever acted in them. All this is simulated.

**83008218 (open).** Members that keep 3 KB return after leaving, and one gives up 117 trimmed gaps at once. Nine deliveries of their ancestors never happen, also if the run goes on to 400 s. The gaps are reported.
Others offer their old heads meanwhile, but a member follows only the latest 64 such IDs, and the run dropped one from that list 687 times. With room for 256 none is dropped, and the seed passes.
That changes the run from its 21st second, so it is evidence and no proof. We did not raise the bound, which only moves the threshold. A member should rather give nothing up while it has had to drop an offer.

**83009438 (a delay).** Requests for two IDs that nobody held gave a member's only link five strikes. A link with so many is asked only for what a parked message waits for, so that neighbour's other heads were not fetched.
The simulator ended the run 0.3 s after the give-up. Run on, the message comes 36 s later, and every promise holds.
