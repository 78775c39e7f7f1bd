# A member that trims took an answer to a low ID that it had never had

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** A sleeping phone wrote a question. 18,000 messages later the user's laptop, which keeps 100 KB, was given its ID to answer. The send succeeded, and a keeper had the answer above the question, unmarked, in 2 of 2 runs (real).
- **Cause.** Under the horizon a member cannot tell by its ID alone whether it has had a message, and the released manual promises to take an answer to any that it has trimmed. So it took them all.
- **Fix.** `Send` first asks up to eight neighbours, with the frame of a search, so older builds answer too.

  | A neighbour | The send |
  | --- | --- |
  | Holds it | Fetches it, and goes by the member's own cut. A new one is delivered first. The neighbour's word is not enough, since it may have the message parked. |
  | Recalls trimming it | Is taken |
  | Has come past this member's horizon, and has certainly never had it | Is `ErrUnknownAnswer`, unless another holds or recalls it |
  | Cannot tell, is behind, or is silent for 3 s | Was taken, and is now refused: see below |

- **Tests.** `TestMemberThatTrimsAsksWhetherItHasHadAnOldQuestion` fails without the fix. `order/unknown_answer_is_refused_while_trimming` and `answer_to_trimmed` both pass (real).
- **Cost.** Such a send takes a round trip or a fetch, and 3 s beside a silent neighbour. A neighbour that was split from this member and has passed its horizon on another branch can cause a false refusal.
- **A fault of the first fix,** found by a model acting as tester. Several answers to messages of one bundle fetched it several times, and all but the first arrival were listed in `Unverified` and passed on to the neighbours: 181 entries for 200 answers (real).
  Settled inquiries also kept their places, which capped such answers at 28 a second. Now a settled inquiry still claims its bundle, and only open ones count. `TestAnsweringManyOldMessagesIsQuickAndReportsNothing` and `status/answers_are_not_listed_as_unverified` show it.

## Where nobody remembers

If no neighbour remembered so far back, or there was no link, the answer was still taken on trust. `order/answer_to_forgotten_question_is_refused` showed that (real).

No member of bounded memory can decide it. Take a channel in which all have byte limits, and more messages than all their disks have bits. Two histories then leave the same disks, and some ID is in one and not in the other.
In the one, the answer must be taken. In the other, that ID can be a question which an absent author has yet to send, and the answer must be refused. A Bloom filter only moves the horizon, and then errs too.

| Other way | What we held against it |
| --- | --- |
| Refuse, or wait for a link | Every reply to an old message would fail where all trim, or offline. That is plain use, and this bug needs an ID from another device. |
| Cite the ID | Readers would keep the order. But where all have trimmed it, the reply waits 33 s and leaves a false gap at each. An ID from another channel would hold back all that its author writes. |

**We now refuse,** with `ErrForgottenAnswer`, since a wrong order is worse than an error. Its own error tells the app that waiting will not help. An app that read the
message in this log sends again without the ID, which is safe. The case passes (real), and so does `TestAnAnswerIsRefusedWhereNobodyRemembersItsQuestion`.

Trust had hidden three more things.

- A send that named over 256 such IDs was taken without asking about the rest.
- A neighbour's "I have trimmed it" counted before the member had compared with it.
- With 600 answers at once, some fetches never ended, and the timeout passed them. Requests for a bundle's messages are lower in the queue than the request for the bundle,
  and were renewed every 200 ms. Dropping them once the bundle has come passed 5 of 6 seeds. Renewing them only every 2 s as well passed 16 of 16. We first blamed the link's window, and changing that did nothing.
