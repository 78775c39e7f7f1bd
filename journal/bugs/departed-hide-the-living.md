# Departed members crowded the living out of rosters

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** With 1,500 gone and one left, 11 of 13 newcomers had not met it in 30 s (real).
- **Cause.** A roster was the best of 24 random registrations, and those last for 65 minutes.
- **Fix.** If none of the 24 is awake, the introducer goes through the list from a random place.
- **Tests.** `TestARosterNamesTheOneMemberThatIsAwake`; case `connectivity/member_is_found_among_departed`.
- **Cost.** A roster for a channel that is nearly all asleep looks at up to 32,768 registrations for each of its two lists.
