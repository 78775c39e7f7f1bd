# A skip delivered parked messages out of order, with no mark

- **Found by** seed 105200103 of `--brief --previews` (simulated, at ab9cb656). A phone that skipped ahead got 16 messages after their answers, and none was marked `Late`.
- **Cause.** A skip stores two waivers. The first gives up the previewed messages, and the second has the keeper's cut, which marks everything under them late. The node applied them one at a time, and delivered what it could in between.
  Say that messages 1 to 7 form a chain, 1 and 6 were previewed, and the others are parked. The first waiver then released 2 and 7 together, and 3 to 5 followed 7 with no mark.
- **Fix.** The node applies both waivers before it delivers anything. They were always stored in one commit.
- **Test.** `TestASkipMarksTheParkedAncestorsOfAPreviewedMessage` failed without the fix. The seed passes on that commit with the fix.

## The first fix was wrong beside a queued waiver

- **Found by** a model that read the fix.
- **Cause.** The fix looked for the second waiver in `Store.Unapplied`, which listed the queued waivers before the durable ones. A preview during the skip's commit queues one, and then the wrong order came back.
  A second skip during that waiver's commit made the node apply two waivers where only one was durable, and it panicked.
- **Fix.** `Unapplied` lists them in the order in which they take effect.
- **Tests.** The test's case "with a preview during its commit" failed, and `TestASkipMayComeDuringTheCommitOfAPreviewsMarker` panicked.
