# A parked bundle was served with a redacted text

- **Found by** the drawn seed 176003328 (`--attached --brief --mirrors --ill`), in a model's sweep.
- **How it showed** (simulated). A mirror had a redacted text 4 s after its seats had erased the post.
- **A wrong guess.** No seat held the post when the judge looked, so we thought that a seat names only the posts that it erases itself. It names all, and had trimmed this one only a moment before.
- **Cause.** The mirror had read the text 0.85 s *after* the redaction. It asked for a bundle by name, and the seat had that parked. A redaction rewrites files, and a parked bundle is erased only as it enters the log. The mirror had already heard of the post, so nothing made it read that again. Any member served its parked bundles in the same way.
- **Fix.** Whatever a node serves by name first has its redacted texts erased.
- **Tests.** `TestAKeeperServesNoRedactedTextThatIsParked` and `TestSeedInWhichAMirrorReadsARedactedTextThatIsParked` fail without the fix.
- **Cost.** In an owned channel, one map look-up for each message that is served by name.
- **Left.** A live bundle that comes with a redacted text is relayed as it came. Whoever has the record erases it on delivery.
