# A long record outlasts every wake

- **Found by** a model acting as tester.
- **How it showed** (real). A mute that keeps 3,000 posts has 60 KB. A member on 128 kbit/s woke 25 times for 3 s. It never got the mute, and each `Sync` failed.
- **Cause.** A record [travelled in one call](../long-records.md), which needs about 4 s on that line. Each sleep cancelled the call, and dropped the bytes so far.
- **Fix.** A keeper's answer only names the records of over 2 KB. The visitor now reads those as a [stream](../transfer.md), and stores the bytes that it has of an unfinished one,
  every second and when it falls asleep. The next wake asks any keeper for the rest. The feed pauses meanwhile, so that records come first.
  In the same case the member now has the mute after 2 wakes and 80 KB (real, one run).
- **A keeper of the last release** refuses the stream, and the visitor then asks it for the record in one call, as before.
- **Not covered.** A moderator still uploads a record in one call, so its wake must last long enough for that.
- **Tests.** `TestShortWakesOnAThinLineAddUpToALongRecord`, seen to fail, and the case `short_wakes/long_mute_arrives`.
- **What the test also found.** Its line is a policer with a round trip of 10 ms. The transfer's smallest window of three packets was twenty times too much for it, and the transfer took the silences between the few packets that passed for outages of a radio. Both are fixed.
