# Expired text stayed for 45 s when two neighbours lagged

- **Found by** a model, when two cases with an age limit of 2 s stopped in their set-up: the history did not expire. It was never released.
- **Cause.** A message that is confirmed without a slow neighbour is kept for that neighbour for 45 s, and with it all that follows it in the log. That ignored the age limit.
- **Fix.** It is kept for no longer than the age limit.
- **Tests.** `TestMessageThatIsKeptForASlowNeighbourStillExpires`. Its first version cut the two neighbours off, and passed without the fix, since their links died first. They must stay linked and lack the message.
- **Cost.** Under an age limit of less than 45 s a slow reader has less time.
