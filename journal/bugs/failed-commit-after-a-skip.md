# A failed commit after a skip let answers overtake the member's own messages

- **Found by** a model acting as tester, at 0fe3b940.
- **How it showed.** Seeds 132900002 and 132900009 of `--overrun --previews --keepers` had 604 and 841 reorderings (simulated). With a first patch, one ended with 5,308 messages parked.
- **Cause.** A skip puts the member's saved messages into its log. If the next commit failed, it took them out again, and the skip stayed. And a skip did not look at what was parked, which went on waiting for skipped history.
- **Fix.** While such a message is lacking, the log takes no other bundle, and the upkeep logs it after the disk has rested. That also goes for one that a failed read has left parked, which seed 179000264 of `--overrun --previews --tunnels` showed. A skip drops the parked bundles that it declines.
- **Tests.** `TestAFailedCommitAfterASkipLetsNoAnswerOvertakeAnOwnMessage` fails without the fix. Both seeds pass.
- **Cost.** Deliveries pause for up to 250 ms after such a failure. A draft that planned the upkeep at once looped without end in the first seed.
