# A gateway's late answers held up all pushes

- **Found by** a model acting as a tester, before any release had the fault.
- **How it showed** (real). Once a gateway took 1.5 s for each post, with no queue, 150 pushes took 12.8 s where the last release took 0.9 s.
- **Cause.** The window of posts took any answer that was a second slower than the quickest for a queue. Retries to endpoints that hang also shared that window with all news.
- **Fix.** The window only keeps answers clear of their timeout, and unanswered posts are retried in a lane of their own. [pushing-to-a-slow-gateway](../pushing-to-a-slow-gateway.md) has the figures, and what stays open.
- **Test.** Seen to fail before: `TestAGatewayThatHasBecomeDistantKeepsTheWholeWindow`, `TestRetriesToEndpointsThatHangHoldUpNoNews` and `cases/pushes/late_answers_delay_no_push.py`.
