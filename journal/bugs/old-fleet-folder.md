# An old fleet folder said "in effect", and could undo the real list

- **Found by** a model acting as tester, at bd7c819 (`cases/fleet_operations/revoke_from_old_folder_works_or_fails.py`).
- **How it showed** (real). From a backup one change old, with the operator's line down, `revoke` signed a second list 2 and exited 0. Another model then showed (`fleet_operations/old_folder_cannot_undo_list`) that the next command builds on that list: a lifted retention came back, and deleted 52 of 60 kept messages.
- **Cause.** The check before a change passed if nobody answered, and both checks compared only the lists' numbers.
- **Fix.** The operator fetches each keeper's list and compares bytes. Phones already have that call, so older keepers answer it too, which a new hash in the status would not have given. A change needs an answer, and two of a shard unless it is forced. It is in effect once two keepers of every shard have it. An old folder takes the keepers' list and fails, so a restored backup is no dead end.
- **What a model found in that fix.** `accept-loss` and `status` still asked an old folder's keepers (`fleet_operations/accept_loss_from_old_folder_works_or_fails`), and now ask those of the list in force. A fleet whose servers had all changed address could not be moved, so a move now needs only the moved keeper. And `--force` works again with no keeper running.
- **Test.** Seen to fail before: `TestASecondListOfOneNumberIsNotInEffect`, `TestAChangeThatOneKeeperHearsIsNotInEffect`.
- **Cost,** by the code. With two keepers of a shard down, a command fails at its deadline, though the third has the list.
