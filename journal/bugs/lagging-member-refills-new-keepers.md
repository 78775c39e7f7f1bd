# A member that is behind refills new keepers with expired history

- **Found by** a model that tested [our fix](new-keeper-refetches-expired-history.md), at b6981daf (`quotas/lagging_member_uploads_no_expired_history`).
- **How it shows** (real). History had expired, and two keepers were replaced. A member that had missed only the last line started. They fetched 668 KB under a quota of 300, and refused 9 of 10 new lines.
- **Cause,** by the code. A keeper spurns only the expired head itself, and not a neighbour's lower head under it.
- **The deeper cause.** A new keeper gets only the heads of what has expired, and no cut of it. So it cannot tell an expired message under them from one that was written offline.
- **Rejected,** by argument. To spurn all that is lower would leave such a new message out, and the member's next message cites its head anyway.
- **Fix.** A sibling sends its cut with the expired heads, and the new keeper skips what that covers, as a member that joins from now does. It hands the cut on in turn, so it outlasts the replacement of all three.
- **Tests.** `TestAMemberThatIsBehindBringsRefilledKeepersNoExpiredHistory` failed before: all 101 messages returned, even to one refilled keeper (simulated). Two more check that messages written offline under that history are still kept, and the case of a log whose end has not expired.
- **Cost.** The member's own head is logged again. A report has room for the 4,096 latest chains. In a larger channel, a member that is very far behind can bring back history down to the first message of one of those. A keeper of aa13b6f9 sends no cut.
