# An author that could only be relayed never looked for holders

- **Found by** drawn seed 110231 (simulated).
- **How it showed.** Nearly all of 22 phones were behind symmetric NAT. An author's only neighbour had joined from now, and refused its message. Twelve others held it, and it was still unconfirmed after ten minutes.
- **Cause.** A greater need for links brought two rosters and no more. And the relay was used only by a member with no anchor or no direct link.
- **Fix.** After 15 s with fewer links than it needs, a member takes relayed ones, and goes on asking, with pauses of a quarter of the time so far.
- **Test.** `TestAnAuthorThatStaysShortOfLinksTakesRelayedOnes`, seen to fail before.
