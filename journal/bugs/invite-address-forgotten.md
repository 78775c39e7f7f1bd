# A running node never went back to its invite's addresses

- **Found by** a model acting as tester, at 394b6a2.
- **How it showed.** A phone joined at home, linked from outside at the public address, and came home to a router with no hairpin. It had no neighbour until it was restarted, in 6 of 6 runs (real).
- **Cause.** An invite's address was struck off once it had answered, and a lost neighbour is remembered only where it was last.
- **Fix.** A member with no link and no introducer lists the invite's addresses again, as it does the members that it has only heard of. It leaves out one at which it has met itself.
- **Tests.** `TestAMemberWithNoLinkGoesBackToItsInvite` (simulated); case `connectivity/invites_address_is_remembered`.
- **Cost.** A lone member shares its tries among a few more addresses.
