# After a folder was cloned, a member from now got old messages out of order, unmarked

- **Found by** a model acting as tester, at 15d8dc5, in the audit's upgrades from ee477e0 under load.
- **How it showed.** A member from now got 8 messages from before its join after their successors, with no mark and no gap, in 5 of 5 runs of seed 9342 (real).
  It passed with no upgrade (4 of 4), from c127f9f (3 of 3), and without cloned folders (3 of 3).
- **Cause.** Two copies of a folder wrote on one chain, on the two sides of a partition. The newcomer borrowed its cut from one side, and the chain's row also covered the other side's messages.
  It took those without their cites, since a cut covers all the ancestors of its messages. But they were not its messages, so their ancestors came later, and unmarked.
  The upgrade only made that likely: ee477e0 wrote no dates, which tell copies apart. Today's release did the same once 256 bursts had passed.
- **Fix.** Only a date proves that a message is in the cut. Once one is taken without its cites on the word of a row, every lower message is marked late, unless it is dated after that moment. The height and the date are stored first.
- **Rejected.** The height alone needs no clock, but brings back [marks on new messages](bug-new-messages-marked-late.md) for good. Following such cites would fetch all of an old history, or wait for it where it is trimmed.
- **Tests.** `TestWhatACopiedFoldersMessageFollowsIsMarkedLate` fails without the fix. Case `upgrade_format2_clone_reorders`.
- **Cost.** One entry in the file `waived`. A low message that was written before that moment, and comes after it, is marked although it may be in order.
- **Left.** An ancestor whose author's clock was ahead by more than its age at that moment is not marked. A cut has no room for the date, so a member that starts from this one must meet such a message itself.
