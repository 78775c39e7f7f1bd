# A member that is behind refills new keepers with expired history (open)

- **Found by** a model that tested [our fix](new-keeper-refetches-expired-history.md), at b6981daf (`lagging_member_refills_new_keepers`).
- **How it shows** (real). History had expired, and two keepers were replaced. A member that had missed only the last line started. They fetched 668 KB under a quota of 300, and refused 9 of 10 new lines.
- **Cause,** by the code. A keeper spurns only the expired head itself, and not a neighbour's lower head under it.
