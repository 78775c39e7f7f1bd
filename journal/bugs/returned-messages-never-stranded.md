# Returned messages stayed unconfirmed with no cause in the status

- **Found by** seed 91002437 of `skein-lab fuzz --owned`.
- **How it showed** (simulated). A restored phone ended with 70 messages in its outbox, and none stranded.
- **Cause.** It had forgotten them and got them back, and both neighbours had given them up. `Outbox` counted such messages, and `Stranded` did not.
- **Fix.** Both do.
- **Test.** The seed, seen to fail before, and `TestAReturnedMessageIsStrandedWhileAllNeighboursRefuseIt`.
- **Cost,** by the code. None.
