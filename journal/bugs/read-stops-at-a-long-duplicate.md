# A read never got past a long bundle that the reader had

- **Found by** seeds 94000256 and 58500084 of `skein-lab fuzz --brief --tunnels`. All figures are simulated.
- **How it showed.** In the first seed a phone with a round trip of 50 ms and little loss lacked one message for 40 minutes. Each wake got the first 3 to 10 KB of a message of about 60 KB, which the phone had got long before.
- **Cause.** A read may begin a few records early, and the reader lists only its latest records to be skipped. So a keeper may send a bundle that the reader has. The reader stored no part of such a bundle, rightly, and the keeper sends a position only after it.
  If that bundle took longer than a wake, every wake began with it. A slow keeper or a thin line is enough for that: no tunnel is needed.
- **Fix.** The stream names a long bundle before its bytes. If the member has it, the reader takes that ID as its position at this keeper, so the next read begins after it. If the bundle was sent ahead of the log, that position is too late, which the reader finds out as usual.
- **Rejected, by argument.** Ending the read at once would save the rest of the bundle, and cost a round trip and all bytes on their way for each one. A stored list of bundles to skip would fail once there are more than it holds.
- **Test.** `TestShortWakesGetPastALongBundleThatTheReaderHas`, seen to fail.
