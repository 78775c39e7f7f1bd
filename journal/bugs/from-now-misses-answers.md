# A member from now never got the answers to its own confirmed message

- **Found by** a model acting as tester, at 366cc61, in 8 of 8 runs with one or two other members (real).
- **How it showed.** A newcomer asked a question, saw it confirmed 0.04 to 0.25 s after the join, and slept. On its return it got 1 of 10 answers, with no gap, and `Sync` succeeded.
- **Cause.** With few neighbours, choosing a start takes half a second. The member did not push its messages meanwhile, but it named them as heads, asked for receipts and served them. The start that it chose at the next meeting covered the answers.
- **Fix.** Until its start is on its disk, a member names, serves and asks receipts for none of its messages. So whatever follows one of them is written after that start.
- **A mistake.** The first form hid them from a neighbour's `Sync` too, which then succeeded without them (drawn seed 164). The answer now says that it is partial. Naming them in it made every round wait, and made them missing everywhere if the newcomer went.
- **Two more,** found by a model acting as tester. A newcomer that was named but not served, and then quit, left its host unsynced for good (case `sync/works_after_brief_guest`). And one with a full disk could store no start, so its message never left and every neighbour's `Sync` waited (case `sync/works_beside_member_with_no_start`).
  Now a failed commit ends the holding back. If the start that is chosen later covers the member's own first message, that message has left too early, and the member skips nothing. `TestMemberFromNowWithAFullDiskIsHeardAndGetsItsAnswers` fails without either half.
- **And a third.** A phone whose stays were shorter than a busy neighbour's 6 s never got a start, so its message never left (case `short_wakes/newcomer_gets_its_start`). A failed attempt to fetch the start now ends the holding back too: `TestMemberFromNowWithShortStaysIsHeard`.
- **Rejected.** Storing the first height that it has heard. A height cannot tell history from what an author that is behind writes later.
- **Tests.** `TestMemberFromNowGetsTheAnswersToItsFirstMessage` fails without the fix. Case `from_now/answers_to_own_message_arrive`.
- **Cost.** In a channel of two or three, the first message of a member from now leaves half a second later. One whose disk or link fails just then may get the whole history.
