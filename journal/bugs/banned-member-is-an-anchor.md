# A newcomer whose first link was to a banned member never got a message

- **Found by** a model acting as tester, at 0fe3b940, from seed 133100190 of `--owned --previews`.
- **How it showed** (real). A banned member, or a banned fleet, still ran on a public address. A phone behind a symmetric NAT joined, and had no neighbour and no message after 90 s.
- **Cause.** Rosters prefer public members, so the newcomer linked to that one. The channel refused the link, but the mesh still took it for its anchor, and so never dialled the real members through the relay.
- **Fix.** A shunned link is no anchor, and counts in none of the mesh's decisions to look for others. It counts again if its ban is lifted.
- **Tests.** `TestANewcomerGetsPastPublicMembersThatItShuns` fails without the fix. `moderation/newcomer_gets_past_banned_member` passes (real), and so does the seed with this fix alone.
- **Cost.** A member whose only seniors are banned asks for a roster with each keep-alive, as one whose seniors sleep does.
