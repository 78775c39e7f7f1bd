# The judge charged two effects of faults to the product

- **Found by** a tester, which was a model, while it looked for slow tails.
- **Refused sends.** A restored author refuses sends until it has its own messages back, as the manual says. The judge took that author to be back once it had caught up, and gave each refused send
  an endless wait. In `scenarios/refused-after-a-restore.toml` the p99 was endless for that reason alone.
- **Interrupted catch-ups.** `catch_up_s` went on counting while the same phone was paused or cut off again. With a few dozen hits the p99 is the maximum, so one such phone set it.
- **Fix.** Sends that are refused after a wipe or a rollback, until one is accepted after the first 5 s, are left out of the waits for up to 60 s. The new figure `refusing_s` shows how long that lasted. Any other refusal still waits for ever,
  and the phone's own waits as a reader count as before. A catch-up leaves out the time in which a later hit stops the phone or cuts it off.
- **Tests.** `TestOnlyARecoveryExcusesARefusedSend` and `TestACatchUpLeavesOutOnlyTheTimeInWhichThePhoneIsStoppedAgain`. The judge's twin has both rules too.
- **Cost.** In scenarios that hit a phone repeatedly, `catch_up_s` is lower than earlier builds report for the same run. `interrupted` counts the catch-ups that this concerns. No promise is judged differently.
