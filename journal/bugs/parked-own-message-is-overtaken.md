# A skipper's own message entered its log after a later one

- **Found by** the pinned seed 3013 of `--brief --previews`, when other changes drew it anew (simulated, before any release).
- **How it showed.** After a skip, a member read one of its own messages before an earlier one. Both were marked late.
- **Cause.** A skip logs the member's own saved messages first, but passed over those that were parked. They went on waiting for history that was now skipped. A packed bundle with the later message was released before them.
- **Fix.** A skip takes such a message out of the parked ones, and delivers it in its turn.
- **Test.** `TestASkippersOwnMessageEntersItsLogBeforeItsAnswers` failed without the fix.
