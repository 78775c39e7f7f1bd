# A moved keeper's old machine stopped the new one

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The old machine booted again. With one other keeper down, nothing was kept (real).
- **Cause.** Siblings took a later generation from any poll under the key, though they polled the listed address.
- **Fix.** A poll from another address brings no new generation. The keeper's own report does.
- **Tests.** `TestTheMachineThatAKeeperHasLeftDisturbsNobody` fails without the fix. `fleet_operations/moved_keeper_works_beside_old_machine` passes (real).
- **Cost.** A keeper that sends from an unlisted address needs one more poll to get ready.
