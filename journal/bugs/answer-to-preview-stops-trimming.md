# One answer to a preview stopped all trimming

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A phone with a budget of 2 MB answered a preview, and then took 23.5 MB while it caught up. On a small disk it stopped for good (real, 5 of 5 runs).
- **Cause.** Retention keeps what the messages of the outbox cite, and all that follows in the log. The answer cites the log's old heads, and leaves the outbox only after the catch-up, which needs the room.
- **Fix.** Only unconfirmed messages hold retention up, and not those that wait for the log to reach a preview. The latter matters while the keepers are down.
- **Tests.** `TestAnAnswerToAPreviewHoldsUpNoTrimming` fails without the fix. In `retention/answer_to_preview_holds_up_no_trimming` the channel now takes 2.4 MB (real, one run).
- **Cost.** The author may no longer hold the old heads that such an answer cites. A reader that has forgotten them gets them from another member, or reports a gap.
