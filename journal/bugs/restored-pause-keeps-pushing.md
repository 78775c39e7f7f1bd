# After a restore, Pause does not mute a later subscription

- **Found by** a model acting as tester, at 027ec258 (`cases/bugs/restored_pause_keeps_pushing.py`).
- **How it showed** (real). The backup was older than the subscription. `Pause` succeeded, and pushes went on.
- **Cause.** A pause is a new row with the same endpoint, which the restored folder does not know.
- **Not fixed.** Two ways were argued. An end in its place would leave `Resume` with no pushes. A keeper that muted whichever endpoint it has could bring back a replaced one. The `Subscribe` that apps make at each start avoids the fault.
- **Test.** The case, which is expected to fail.
