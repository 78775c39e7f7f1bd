# `accept-loss` exited 0 when no keeper heard it

- **Found by** a model acting as tester, at bd7c819 (`cases/fleet_operations/unheard_accept_loss_fails.py`).
- **How it showed** (real). With the operator's line down, the command succeeded and the fleet stayed stuck.
- **Cause.** It shared its code with `status`, for which silence is an answer.
- **Fix.** It fails if nobody answers, if a keeper is still stuck, or if one that the others hear has not answered.
- **Test.** Seen to fail before: the case. `TestALossIsAcceptedOnlyByAllKeepersThatRun` has the rule.
