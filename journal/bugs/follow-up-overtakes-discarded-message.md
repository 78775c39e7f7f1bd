# After a discard, a follow-up overtook the message that was dropped

- **Found by** a model acting as tester, after 0fe3b940.
- **How it showed.** Ann's unconfirmed question had reached only Bob, who then slept. She discarded the channel, joined again, and wrote a follow-up. Members read that first, with no mark (real).
- **Cause.** She counted as knowing her last message, and so compared only with her neighbours.
- **Fix.** A member that has dropped an unconfirmed message asks every known member, like one that has lost its outbox. The first try simply had it not know its last message. That brought back [an older bug](discarded-half-blocks-rejoin.md), since no comparison ends while a half-sent message is missing.
- **Tests.** `TestMemberThatDiscardedAnUnconfirmedMessageWaitsForItsOnlyHolder` fails without the fix. The case is `rejoining/follow_up_after_discard_keeps_order`.
- **Cost.** After such a discard and a rejoin, sends wait for all known members or for `GiveUp`, even if the message had never left the phone.
