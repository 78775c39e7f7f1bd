# A message stayed unconfirmed while all its author's neighbours were stuck

- **Found by** drawn seed 2411764, with no carriers.
- **How it showed** (simulated). All the neighbours waited at a gap. A member further away had the messages, and was never asked.
- **Cause.** A neighbour stopped counting towards the links that an author needs only once another's receipt had confirmed a message.
- **Fix.** An author whose neighbours have all been silent for about 10 s looks for two more, again and again.
- **Tests.** Seen to fail before: `TestMessageIsConfirmedByDistantMembersWhileAllNeighboursAreStuck`, `TestAuthorThatNobodyAnswersLooksForMoreNeighbours`.
- **Cost.** Up to 24 links while that lasts.
