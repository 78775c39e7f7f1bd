# A member that trims takes an answer to a low ID that it has never had (open)

- **Found by** a model acting as tester, at 366cc61.
- **How it showed.** A sleeping phone wrote a question. 18,000 messages later the user's laptop, which keeps 100 KB, was given its ID to answer. The send succeeded, and a keeper had the answer above the question, unmarked, in 2 of 2 runs (real).
- **Cause.** Under the horizon a member cannot tell by its ID alone whether it has had a message, and the released manual promises to take an answer to any that it has trimmed.
- **Options.**
  - Refuse. That breaks the promise, for every reply to an old message (`answer_to_trimmed`).
  - Cite the ID. Readers then keep the order. But where all have trimmed it, which is the usual case, the reply waits for a search and leaves a false gap at each. An ID from another channel would hold back all that its author writes.
  - Ask the neighbours first, and refuse if one that keeps everything has never had it. That is right where there is such a member, and makes `Send` wait for the network.
- **Test.** `cases/bugs/trimming_accepts_unknown_answer.py`, which is expected to fail.
