# Learning that keepers lack a message took longer than any wake

- **Found by** seeds 58500004, 72000081, 91013994, 94000136 and 94000177 of `skein-lab fuzz --brief --tunnels`. All figures are simulated.
- **How it showed.** Phones with wakes of 2 to 4 s never got messages that had expired at the keepers, although other phones would have lent them.
- **Cause.** A phone borrows or searches only for what two keepers have denied, and it stores the denial. But to get one took up to seven round trips in one wake, after the three that open the tunnel:
  two for the look, whose answer had no room in the welcome, one read at each keeper in turn, and then the request by ID. Spare packets made each of those longer, since a tunnel holds all packets back while it repairs any one.
- **Fix.** It now takes three. The hello in a tunnel is padded, and the request by ID goes out after the first read that adds nothing. Neither end sends spares for calls in a tunnel.
- **Tests.** `TestExpiredHeadsAreDeniedAfterOneRead`, `TestAnAnswerThatIsLongerThanUsualTakesOneRoundTripInATunnel` and `TestNeitherEndSendsSparesThroughATunnel`, all seen to fail.

[What still kept short wakes from adding up with the feed?](../short-wakes-with-the-feed.md) has the figures.
