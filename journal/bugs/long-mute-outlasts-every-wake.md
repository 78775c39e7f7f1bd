# A long record outlasts every wake

- **Found by** a model acting as tester.
- **How it showed** (real). A mute that keeps 3,000 posts has 60 KB. A member on 128 kbit/s woke 25 times for 3 s. It never got the mute, and each `Sync` failed.
- **Cause.** A record [travels in one call](../long-records.md), which needs about 4 s on that line. At each sleep `stopRecording` cancels the call, and the bytes so far are dropped.
- **Traced** (real, one run each). The 25 wakes of 3 s downloaded 1,100 KB, and never finished the record. With wakes of 8 s, the first downloaded 68 KB and the case passed. So the one cause is that the bytes of a record do not add up across wakes.
- **Open.** No fix has been tried.
- **Options, not built.** A question could name an offset, and the visitor store the parts, as `visit/parts.go` does for bundles. That needs an addition to the protocol. Shorter records would make [half a mute](half-of-mute-voids-kept-posts.md) common at nodes of earlier releases.
- **Test.** `long_mute_outlasts_every_wake` is expected to fail. In its control the record is short.
