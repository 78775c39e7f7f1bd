# Two drawn seeds reorder, and one leaves messages unconfirmed

- **Found by** fresh drawn seeds at 60d7c81: 2 of 10,000 plain ones, and 1 of 1,500 at size 3. None of 3,000 with no carriers failed.
- **How it shows.** In seed 16007383, and in 16201269 at size 3, one phone gets messages before ones that they follow. Both have members that trim, and a disk that fails. In 16009797 a member of a pair ends with two unconfirmed messages, and no cause is reported.
- **What the traces show.** In 16007383 the phone gives up many gaps at once. It then gets a message, and in the same instant the one that it cites, both marked late. In 16201269 the phone had read the earlier message and was rolled back. It then gets the later one marked late, and 0.6 s afterwards the earlier one with no mark.
- **Wrong guesses.** Both seeds fail in the same way without d925d4c, 6555d7e or fc9e9f9, which changed how gaps are given up. 16007383 passes at 5fd8e26 and ccc9f58, but any change of timing draws a run anew, so that shows no cause.
- **16007383.** A cut that was borrowed with a gap was skipped at once if it lay under the member's start. Now it is skipped only after the catch-up. `TestCutBorrowedUnderAStartIsSkippedOnlyAfterTheCatchUp`.
- **16201269.** A start was made by taking later records out of a cached cut, and a copied folder's low message took its chain's whole history with it. Now the log is read again in that case, unless the table of chains has passed the meeting, which stays open. `TestStartKeepsAChainThatRepeatsItsHeightsAfterTheMeeting`.
- **16009797.** Dials to a wiped member's old ID reached it under its new one, and replaced the link every few seconds. Now such a dial is dropped. `TestDialsToAWipedMembersOldIDLeaveItsNewLinkAlone`.
- **The variant after a seal** is closed too. The table of chains now says from which segment all records rise. A start from before that segment is made from the whole log. `TestStartKeepsSuchAChainAfterASeal`.
  We first thought of never taking records out of the table. But at the peak a segment is sealed every two minutes, so about one newcomer in a hundred would have cost a scan of all history (argued). Now that takes a copied folder's message, or a late one, as well.
