# The example inbox dropped a draft, or blocked all of them

- **Found by** two models acting as testers, at c127f9f and 26c565d.

| How it showed (real) | Cause | Fix |
| --- | --- | --- |
| After a wipe, a draft was refused for good | 404 was final, yet a wiped node starts in no channel | It waits, and says why |
| An answer to history that the node skipped blocked its channel | 409 was waited for without end | It sends without the ID if the node has skipped the question. Otherwise that draft alone waits. |
| A pasted ID with a space, or a name that is not ASCII, stopped all channels | They went into the URL unquoted, and the exception left the loop | They are quoted |
| Both examples crashed on a token with a line end, and printed it | The file was not stripped | It is |

- **Tests.** `TestDraftsOutlastAWipe`; cases `api/inbox_sends_each_draft_once_after_wipe`, `api/inbox_unknown_answer_blocks_no_draft`, `api/inbox_bad_draft_blocks_no_other` and `api/examples_accept_token_with_line_end`.
- **Cost.** A draft for a channel that the node never joins waits for good. Later drafts may overtake an answer that waits.
- **A wrong turn.** We first dropped the ID after any successful sync. A new tester put an answer before its question that way (`api/inbox_sends_question_before_answer`): a sync covers only those in reach.
