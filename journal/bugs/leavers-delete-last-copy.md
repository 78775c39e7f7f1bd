# Leavers deleted the last copy of a confirmed message

- **Found by** models acting as testers: five ways at c127f9f, and two more after a partial fix.
- **How it showed** (real). All holders left while a member was off, and it never got the message. The last holder had never met it, had met it only through a relay, had no link
  when it left, or saw many leave at once. Or it trusted a newcomer from now, or a member that had trimmed the message, or ignored a linked member that was still catching up.
- **Cause.** No link was taken for no member, and a receipt for the heads for a copy of the log.
- **Fix.** [The roll, and an heir](../the-roll.md). The partial fix, which named absent members in a leaver's queries, is gone. It passed the first five cases, and still let three members from now release a leaver.
  Two faults that were only read in the code went with the leaver's pins: cutting a damaged log dropped them, and a head that was an own unconfirmed message got none.
  So did two leads: a link closed as surplus leaves its member on the roll, and a member that gave a part up is asked about each bundle.
- **Tests.** Seen to fail before: `TestNoNumberOfMembersFromNowReleasesALeaver`, `TestLeaverWhoseHeadIsItsOwnUnconfirmedMessageStillHandsOnTheRest`, `TestMemberThatHasTrimmedAMessageDoesNotInheritIt`.
  Cases `leaving/last_holder_waits_for_member_it_never_met`, `leaving/history_outlasts_many_leaving_at_once`, `leaving/waits_for_relayed_member`, `leaving/newcomer_from_now_is_no_successor`, `leaving/paused_leaver_keeps_last_copy`, `leaving/waits_for_linked_laggard`, `leaving/member_that_trimmed_is_no_successor`.
- **Cost.** See the design.
