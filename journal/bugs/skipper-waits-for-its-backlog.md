# A member waited for messages that it had skipped

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** A new message cited a skipped one that the keepers had trimmed, and stayed parked until the app called `GiveUp`. And after a skip past a pushed message, every send failed (real, 3 of 3 runs each).
- **Cause.** A skip gives up only the IDs at its edge. Any other ID under it was a fresh gap.
- **Fix.** A skip names the pushed messages to the keeper, and gives up those in the older part. A lacking ID under a skip or a give-up becomes a gap once two keepers say that they have trimmed it, and no member nearby holds it. The member goes on asking for that one message, since a low ID may be new. Keepers that no longer remember the ID pass it early once the author has disclaimed it.
- **Tests.** Both forms of `TestAReaderDoesNotWaitForATrimmedMessageUnderWhatItHasGonePast` fail without the fix, and so does `TestASendDoesNotWaitForAPushedMessageThatWasSkipped`. The cases are `previews/skipper_waits_for_nothing_in_skipped_backlog` and `previews/skipper_can_send_after_push_from_skipped_backlog`.
- **Cost.** The reader still waits about 7 s (real), since it must link to the keepers for their word. That was 21 s until a follower began a look for such a gap.
