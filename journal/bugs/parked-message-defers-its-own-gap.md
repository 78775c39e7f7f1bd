# A parked message and a gap waited for each other

- **Found by** seed 84005267 of `skein-lab fuzz --brief`.
- **How it showed** (simulated). A phone lacked 254 messages after 40 minutes, and reported nothing missing.
- **Cause.** It wanted one of its own messages back, which lay in a parked bundle. That waited for higher gaps, and those were not given up while a lower ID was undecided. Bundles were unpacked only after a report, which took a minute awake.
- **Fix.** They are unpacked as soon as such a message defers a gap.
- **Test.** `TestAParkedMessageThatDefersAGapIsUnpacked`, seen to fail before.
- **Cost,** by the code. None.
