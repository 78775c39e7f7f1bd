# Whole messages in a remnant were called missing, and the log came back late

- **Found by** a model acting as tester, on real nodes, after [the fix for a bad first sector](first-sector.md).
- **How it showed.** The first 512 bytes of a log were zeroed, and no full holder was in reach. One message was gone, but three or four IDs were missing. One `GiveUp`, or an age limit, made gaps of them all, and 598 of 599 messages came back marked late.
- **Cause.** `Refill` forgot a bundle that had to wait. So the member's own last message and its neighbours' heads counted as lacking, although they were whole in the remnant.
- **Fix.** A remnant lists the IDs that wait in it, and none of those is a gap. No gap is opened while a part of it is unread. What its first waiting bundle cites stays a gap even if a later bundle has a copy, since that one waits too. Past 65,536 IDs, a height stands for the rest.
- **Rejected.** A height alone. It would keep every unrelated gap under it from its search until the app gave up the first.
- **Tests.** `TestWhatIsWholeInARemnantIsNotCalledMissing` fails without the fix. `TestRemnantsListABoundedNumberOfIDsAndAnswerForAll`; case `disk_damage/only_damaged_messages_are_given_up`.
- **Cost.** A few MB while a large remnant waits. Several holes in one remnant are reported one after another.
- **Left.** A remnant was not served, which is [fixed too](remnant-not-served.md).
