# A keeper that refilled a channel started each message's age anew

- **Found by** a tester, which was a model. With `--retain-age 20s` and a keeper replaced every 12 s, a message was still served after 75 s (real).
- **Cause.** An entry's age counts from its arrival in that keeper's log.
- **Fix.** A keeper that refills a channel under an age limit stores how far its log is such copies. Sixteen times within the limit, it asks its siblings about the oldest of those by ID.
  A copy goes once one sibling has trimmed it, unless the other holds it under a true date.
- **Tests.** `TestARefillDoesNotRenewAMessagesAge`, which failed without the fix, `TestOneSiblingsWrongClockExpiresNoCopy`, and the case `fleet_operations/refills_do_not_renew_a_messages_age`.
- **Cost.** A new call between keepers, which earlier ones do not answer, and one more write of the settings for each such channel. If two keepers have refilled and the third's clock is far ahead, all three now delete early.

These were rejected on paper:

| Option | Why not |
| --- | --- |
| Trim to the height that a sibling has trimmed | A message that was written offline is low and young. |
| Follow any sibling's trims, for all entries | One wrong clock would delete all three copies. |
| Copy the dates with the bundles | Three ways of copying would have to carry them, and pushes and joins from now go by those dates too. |

**Left.** If all three keepers refill before a message expires, nobody has its date, and its age counts from the first of those refills. A keeper that refilled before the limit was set goes by its own dates.
A log is trimmed from its start, so a young copy holds up the older ones behind it. `TestAMessageExpiresThoughAllThreeKeepersHaveRefilled` is expected to fail.

**A second tester, also a model, found that the fix did nothing once two members wrote at the same time.** The question listed IDs in the log's order, and its reader refused any list that did not ascend. It now takes any order.
`TestARefilledKeeperExpiresCopiesThatAreNotInTheOrderOfTheirIDs` fails without that, and the case is `fleet_operations/refilled_keeper_expires_a_chat_of_two`.
While one sibling is dead, no copy expires early, since one answer may come from a wrong clock. That is open: `refilled_keeper_expires_beside_a_dead_sibling`.
