# A frozen node answered a good send with 400

- **Found by** a model acting as tester, at c127f9f.
- **How it showed.** Frozen for 33 s between headers and body, a node gave 400 to 11 to 17 of 20 sends, and no client retries that (real).
- **Cause.** Each error in reading a body was called the client's fault.
- **Fix.** A timeout breaks the connection, which clients are told to retry.
- **Tests.** `TestBodyThatTimesOutIsNoBadRequest`; case `api/send_during_freeze_is_saved_or_retriable`.
- **Cost.** A client that really is too slow gets no explanation.
