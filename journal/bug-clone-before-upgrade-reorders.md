# After a folder was cloned, a member from now got old messages out of order, unmarked

- **Found by** a model acting as tester, at 15d8dc5, in the audit's upgrades from ee477e0 under load.
- **How it showed.** A member from now got 8 messages from before its join after their successors, with no mark and no gap, in 5 of 5 runs of seed 9342 (real).
  It passed with no upgrade (4 of 4), from c127f9f (3 of 3), and without cloned folders (3 of 3).
- **Cause.** Two copies of a folder wrote on one chain, on the two sides of a partition. The newcomer borrowed its cut from one side, and the chain's row also covered the other side's messages.
  It took those without their cites, since a cut covers all the ancestors of its messages. But they were not its messages, so their ancestors came later, and unmarked.
  The upgrade only made that likely: ee477e0 wrote no dates, which tell copies apart. Today's release did the same once 256 bursts had passed.
- **Fix.** Only a date proves that a lone message is in the cut. Otherwise its cites are now followed also when another author cites it, as they were for a head or a run. On a forked branch that reaches every ancestor which the cut does not cover, and those are delivered first.
- **A first fix did harm.** It stored the height of such a message, and marked all that was lower and not dated later. Drawn seed 20050 at size 3 then had 49 needless marks with no copied folder at all: in a busy channel few messages have dates, and absent authors are low. It was taken back.
- **Tests.** `TestMemberFromNowGetsWhatACopiedFoldersMessageFollows` fails without the fix. Case `upgrade_format2_clone_reorders` passed 3 of 3 runs.
- **Cost.** Such an old cite brings its own cites too, marked late. If every member has trimmed those, the new message waits for a search, and they are reported as gaps.
- **Left.** The walk stops at a covered message of a second author, and after 256 of one. So two forked folders whose branches cite each other, or a longer undated branch, can still hide an ancestor. Going further would fetch whole histories where nothing has forked.
