# One app's giving up of a message that had never spread harmed other members

**Found by** a model acting as tester, on real nodes, in the new rules for `Sync` and for giving up.

| How it showed | Case in `cases` | Cause |
| --- | --- | --- |
| Every other member listed the ID as missing, and failed each `Sync` | `sync/works_after_another_member_gives_up.py` | Every answer named the given-up head as lost, and a search for it said that it was trimmed |
| A newcomer from now started above it, and never got 100 messages | `from_now/given_up_head_marks_nothing_late.py` | The cut for a start counted that head as history |
| Members with a limit gave it up unasked, and did not get it when its holder was back | `gaps/one_members_giving_up_binds_no_other.py` | Any member with a limit said that it had trimmed what it had given up. So did the second to give up, which borrowed a floor from the first. |

- **Fix.** A member stores which gaps it gave up although its search found nobody who may have had them. It borrows no cut for those, calls them passed whatever its settings, and names them to nobody.
- **Tests.** Four stories in `lab/sim/named_test.go`, each seen to fail before.
- **Cost.** Up to 256 more IDs in `waived`. A member hears of such a head only from its author.
- **Wrong guess.** The first rule told the two kinds of gap apart by the member's floor and settings. Neither says why one ID was given up.
  The first fix only stopped naming the ID. Its story passed and the real case did not, because the story ended before another member heard the search.
