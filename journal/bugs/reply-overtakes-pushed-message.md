# A reply overtook the pushed message that it answered

- **Found by** two models acting as testers, after 0fe3b940.
- **How it showed.** In one run the member left and joined again between the push and its reply. In the other it had a byte limit, and the question came from an author that was 20,000 messages behind. Members read the reply first, with no mark (real).
- **Cause.** What a folder keeps of a channel that it has left did not include the pushed IDs. And a pushed ID counted as had if it was lower than all that the member remembers.
- **Fix.** The pushed IDs join the former heads. A push counts as had only if the member's own cut covers its message. An ID leaves the list as soon as the log has it, so that retention cannot make it seem lacking again.
- **A third way.** Once a skip gave up pushed IDs, a reply before the next `Sync` followed nothing of the backlog. A further tester showed that before any release had it. Such an ID is now cited like a previewed head, also if its push is opened after the skip: see `TestAReplyFollowsAPushedMessageThatASkipHasGivenUp` and `pushes/reply_follows_push_after_a_skip`.
- **Tests.** `TestAMessageAfterARejoinFollowsAPushFromBeforeIt` and `TestAReplyWaitsForAPushedMessageThatWasWrittenFarBehind` fail without the fixes. The cases are `rejoining/reply_to_push_follows_it_after_rejoin` and `pushes/reply_follows_push_written_far_behind`.
- **Cost.** One write of the settings when a pushed message arrives. It used to come with the next push or send.
