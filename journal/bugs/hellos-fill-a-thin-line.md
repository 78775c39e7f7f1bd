# A phone that needed links in many channels filled its line with hellos

- **Found by** drawn seeds with `--crowded`, such as 310000145. Phones got nothing for 90 s beside healthy keepers, or reported a held message as missing.
- **Cause.** Each group repeated its hellos and walks as if it had the line to itself. One phone offered 130 KB a second to an uplink of about 20, and half of that was hellos (simulated). Links and sessions then ended, and were dialled again.
  Each channel also took its unanswered look, or its unanswered question of who has the fleet, as a reason to link.
- **Fix.** While round trips take over 350 ms, a phone with over 16 groups sends eight hellos or steps a second, and its sessions send no spare packets. A channel of such a node does not link while its calls are only held up on the line.
  [The figures](../links-only-for-a-need.md) are in the design's entry.
- **Test.** `TestAPhoneInManyChannelsSendsFewHellosWhileItsPacketsQueue`. It checks the limit alone. Six of nine failing seeds passed with that limit.
- **Cost.** On a wide line with a round trip of over 350 ms, such as a satellite's, a phone in a hundred channels opens its links more slowly. That was not measured.
