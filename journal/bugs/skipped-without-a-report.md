# A member with retention skipped a new message and said nothing

- **Found by** models acting as testers, at c127f9f.
- **How it showed.** An author's folder was copied back, or a member lost its file `floor`. The member then took a new message for trimmed history, and delivered its answer (real).
- **Cause.** Under its horizon a member knew only each chain's greatest height.
- **Fix.** [Dated messages](../dated-messages.md) and a second `floor` deliver the message in all three cases: `restores/copied_back_author_reaches_trimming_member`, `restores/copied_back_message_arrives_or_is_reported` and `order/new_message_precedes_answer_after_lost_floor`. What remained was silent: a copy had forgotten a message, its only holder stayed away past the record and the bursts, or the author's clock was set back too and the author vanished. Now every message that the cut keeps out without naming it exactly is listed in `Status.Unverified`, durably. An app that stores what it reads can tell exactly whether it lacks one.
- **Tests.** `TestMessageThatCannotBeToldFromTrimmedHistoryIsListed`, `TestRestoredAuthorThatIsOlderThanTheRecordIsHeard`, `TestMemberThatLosesItsCutReportsWhatItThenSkips`.
- **Cost.** One write of a small file for each old message that is looked at.

## Why it cannot always be delivered

An author writes n messages that each reach one holder, and after each its folder may or may not be copied back. A member so gets any of 2^n subsets. Later a holder shows it one of the n.
To deliver that exactly once, it must know whether it was in the subset, which takes n bits. No bounded memory does that. An ID tells nothing of its author, so by the same count a member cannot know that it has had a cited ID which nobody holds any more. It reports that as a gap.

| Option | Verdict |
| --- | --- |
| Put these IDs in `Gaps` | Nearly all are old cites of returning authors, which the member has had. Each return would claim a loss: [4 of 8 seeds](../dated-messages.md#what-to-report) had such false reports. |
| The author packs the forgotten message again | Not built. It helps only if the author is there, and has itself kept everything. |
| **A list of their own, which claims no loss** | Chosen |

## Related limits

- A low branch that all its holders have trimmed, and that nothing cites, is known only by its head. Members name and search for such heads, but an earlier run with a shortened record showed one that was not reported. That was not traced again.
- A member that has given up a message, and has since trimmed a later one of that author's, cannot deliver it late. The gap stands for it, and it is listed too if it is looked at.
- A member from now is given old history, marked late, when a member that is behind cites it. Dropping what a borrowed cut covers would let one neighbour's word keep a message out of a log. `mixed_faults 3 short` ignores the mark, and so still fails.
