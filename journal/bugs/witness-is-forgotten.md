# A clock step made a refill need the operator

- **Found by** seed 7204 of `cases/recorded/pushes_run.py`, with wipes, blackouts, replacements and clock steps.
- **How it showed** (real). A was down for 6 s. Meanwhile B was wiped and started at once, and 2 s later C's clock stepped. The fleet stayed stuck, since that rig never runs `accept-loss`. The first run of this seed stuck at a replacement instead, and left no record.
- **Cause.** Beside a lost folder, one keeper must have been in touch all along. C had been, and had told B so. But it took the step for a suspension, and B went by its latest word.
- **Fix.** An empty keeper remembers that a sibling has said so, until either starts a new generation. That sibling then had all that the lost folder had kept, and still has.
- **Tried in vain.** No alarm if neither of the other two has restarted. Its test passed without it: keepers that were only cut off mostly heal already.
- **Test.** `TestAWitnessMayLoseTouchOnceTheEmptyKeeperHasHeardIt` fails without the fix.
- **Left.** If C hears neither for 4 s, and A restarts, the alarm stands, [as it must](../withheld-messages.md#why-a-false-alarm-does-not-clear-by-itself). So that rig can still end stuck.
