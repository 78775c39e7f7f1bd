# After a folder was cloned, a member from now got old messages out of order, unmarked

- **Found by** a model acting as tester, at 15d8dc5, in the audit's upgrades from ee477e0 under load.
- **How it showed.** A member from now got 8 messages from before its join after their successors, with no mark and no gap, in 5 of 5 runs of seed 9342 (real).
  It passed with no upgrade (4 of 4), from c127f9f (3 of 3), and without cloned folders (3 of 3).
- **Cause.** Two copies of a folder wrote on one chain, on the two sides of a partition. The newcomer borrowed its cut from one side, and the chain's row also covered the other side's messages.
  It took those without their cites, since a cut covers all the ancestors of its messages. But they were not its messages, so their ancestors came later, and unmarked.
  The upgrade only made that likely: ee477e0 wrote no dates, which tell copies apart. Today's release did the same once 256 bursts had passed.
- **Fix.** If a new message cites a covered, lone one that has no date, and a neighbour's log is whole that far down, its cites are followed too, as they were for a head or a run. On a forked branch that reaches the ancestors which the cut does not cover, and those are delivered first.
- **A first fix did harm.** It stored the height of such a message, and marked all that was lower and not dated later. Drawn seed 20050 at size 3 then had 49 needless marks with no copied folder at all: in a busy channel few messages have dates, and absent authors are low. It was taken back.
- **So did a second.** It followed every such message that the cut did not name. A model acting as tester showed that in a quiet channel an old cite then stalled the member for 33 s and gave it a gap, or brought 258 old messages. Authors keep only what they cite themselves.
- **Tests.** `TestMemberFromNowGetsWhatACopiedFoldersMessageFollows` fails without the fix, and `TestOldCiteCostsAMemberFromNowOneFetch` without either condition. Cases `upgrade/format2_clone_keeps_order` (3 of 3 runs) and `from_now/reference_to_old_message_stalls_nothing`.
- **Cost.** An undated old cite brings its own cites too, marked late, and up to 256 messages of its author's run.
- **A second wrong turn,** found by a model that drew `TestOldCiteCostsAMemberFromNowOneFetch` anew. We had followed the cites if a neighbour's log was whole from their height. Its trimmed, undated form then failed for 9 of the seed offsets 0 to 23 (simulated): seven brought 6 to 9 late messages, and two stalled for 35 s and reported a gap.
  Only the first cite was checked, and the run was followed on to where that neighbour's log ended. Now the neighbour must have trimmed nothing, and all of offsets 0 to 47 pass. The test has two of those seeds.
- **A further fix, for where the cites are not followed:** the message is dated and older than the cut's 256 bursts, every neighbour has trimmed, or it is cited by a second forked chain. The member now stores the IDs of those cites, the latest 256. If one comes and the cut does not cover it, that proves the fork, and all up to its height is marked late. Plain history never gives that proof, so plain use gets no mark, fetch or gap from it.
  `TestMemberFromNowAndACopiedFoldersDatedMessage` and `TestMemberFromNowAndAMessageThatCitesASecondCopiedFolder` fail without it. They used to demand that the question comes first, which nothing promises of history before a start, and now bring the question afterwards.
  It costs one more commit for an old cite. After a proof, new messages under that height are marked late too.
- **Left.** An ancestor that is no direct cite, and comes before any that is, has no mark: `TestMemberFromNowGetsAnIndirectAncestorOfACopiedFoldersMessage`, which is expected to fail. The member then holds the same messages as one that hears from an absent author in a channel with no fork, and that one is promised no mark.
  Only the messages between tell the two apart. Fetching them is a walk through all history in plain use, and they may be trimmed.
- **Closed by marking more.** No rule can give the needed mark there and spare the needless one, so we chose: a needless mark is milder than an unmarked reorder.
  Once a member takes a lone message without its cites, and the cut does not name it exactly, it marks all that is lower. That is the first fix again, without its use of dates.
  The list of unfollowed cites, the proof of a fork and the dropped arrival went with it: 45 lines. A list that an earlier release stored becomes a height when it is read.
  The test above passes. The price is that a member from now may mark a newcomer's first message late, after it has taken an old cite that the cut's 256 bursts no longer list.
