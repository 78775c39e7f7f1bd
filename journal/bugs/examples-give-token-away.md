# The examples gave the token to whatever had the node's port

- **Found by** a model acting as tester, at bd7c819 (`cases/api/examples_give_no_valid_token_to_another_listener.py`).
- **How it showed** (real). A mock on a stopped node's port got it 34 times in 5 s.
- **Cause.** They sent it with every retry.
- **Fix.** They use the page's challenge, and send only the credential of one run.
- **Test.** Seen to fail before: `TestExamplesGiveNothingToAnotherProgramOnThePort`.
- **Cost.** One more request on loopback before each.
