# After an upgrade from ee477e0, a member from now gets old messages out of order, unmarked (open)

- **Found by** a model acting as tester, at 15d8dc5, in the audit's upgrades under load.
- **How it showed.** A member from now got 8 messages from before its join after their successors, with no mark and no gap, in 5 of 5 runs of seed 9342 (real).
  It passed with no upgrade (4 of 4), from c127f9f (3 of 3), and without cloned folders (3 of 3), which also redraws the other faults.
- **Cause.** Not traced. It appears to need a folder that was cloned under ee477e0.
- **State.** No fix has been tried.
- **Test.** `cases/bugs/upgrade_format2_clone_reorders.py` runs that audit, and is expected to fail.
