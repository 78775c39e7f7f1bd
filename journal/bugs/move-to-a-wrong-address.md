# A move to a wrong address said "in effect"

- **Found by** a model acting as tester, at bd7c819 (`cases/fleet_operations/move_to_wrong_address_fails.py`).
- **How it showed** (real). `replace` with a mistyped port exited 0. After another keeper's restart nothing was kept.
- **Cause.** Both checks looked only at keepers that gain a seat, and a move changes none.
- **Fix.** A keeper that is new at its address must answer there, before and after. If all keepers answer the operator, it must also have stopped waiting for its siblings.
- **Test.** Seen to fail before: `TestAMoveToASilentAddressIsNotInEffect`.
