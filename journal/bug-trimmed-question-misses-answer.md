# A member from now skips the answers to a question that has expired (open)

- **Found by** a model acting as tester, on real nodes.
- **How it shows.** The phone's only neighbour is behind, so its start fails, and its question leaves without one. It sleeps past its limit, and the host answers. In 40 s after it wakes it gets neither the answer nor the next message, and lists no gap. 366cc61 fails too.
- **Cause,** from the code. `sparesAnswers` looks for the member's first message in the log and the outbox. Once that is confirmed and trimmed it is in neither, so the start may cover it and its answers.
- **State.** No fix has been tried.
- **Test.** The case `trimmed_question_misses_answer`, which is expected to fail. Its control passes.
