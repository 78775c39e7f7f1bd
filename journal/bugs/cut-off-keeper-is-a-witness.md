# One keeper that was cut off with a phone assured it that it was up to date

- **Found by** a model acting as tester. It is in 0fe3b940 too.
- **How it showed** (real). A partition left Bob's open app with one keeper. The other two kept a message, and 15 s later his `Sync` said `neighbours` without it.
- **Cause.** Each kept the other in touch, so both stayed witnesses.
- **Fix.** A member whose only neighbours are keepers does not count as vouched for. Its `Sync` says `nobody`, and a moderator's call there needs `Keep`.
- **Tests.** `TestOneKeeperThatIsCutOffWithAPhoneAssuresNobody` fails without the fix. `sync/cut_off_keeper_is_no_witness` passes (real).
- **What is left.** `Status.Synced` is still true there. Two phones that stay awake on the small side of a partition still vouch for each other.
