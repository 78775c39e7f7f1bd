# A member that is behind refills new keepers with expired history (open)

- **Found by** a model that tested [our fix](new-keeper-refetches-expired-history.md), at b6981daf (`lagging_member_refills_new_keepers`).
- **How it shows** (real). History had expired, and two keepers were replaced. A member that had missed only the last line started. They fetched 668 KB under a quota of 300, and refused 9 of 10 new lines.
- **Cause,** by the code. A keeper spurns only the expired head itself, and not a neighbour's lower head under it.
- **The deeper cause.** A new keeper gets only the heads of what has expired, and no cut of it. So it cannot tell an expired message under them from one that was written offline.
- **Rejected,** by argument. To spurn all that is lower would leave such a new message out, and the member's next message cites its head anyway.
- **Not tried,** for lack of time. A sibling could send its cut with the expired heads, and the new keeper skip what that covers.
- **Test.** `TestAMemberThatIsBehindBringsRefilledKeepersNoExpiredHistory` is expected to fail: all 101 messages return, even to one refilled keeper (simulated).
