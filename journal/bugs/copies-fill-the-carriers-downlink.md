# Second copies kept a carrier's narrow downlink all but full

- **Found by** `TestAuthorsSendFewerCopiesWhenNoDownlinkTakesThemAll`, which failed when the [notices](../notices.md) drew it anew. It had failed on about one seed in ten before, and was a known issue.
- **Cause.** A carrier that is short of room asks for two copies of each hand-over in place of three. At 300 messages a second on 3 Mbit/s, two still left it no room for a burst.
- **Fix.** In a channel of under 100 members, an author then sends the carrier one copy, and the standby one.
- **Figures** (simulated; the waits of the story's last second, on seeds 1 to 30). All rows had a variant of the notices that sends none during a stream.

  | Copies to the carrier and the standby | Worst median, ms | Seeds with a median over 400 ms | Worst p99, ms |
  | --- | --- | --- | --- |
  | 2 and 1, as before | 737 | 1 | 1,606 |
  | 2 and 0 | 639 | 4 | 1,080 |
  | 1 and 1 | 352 | 0 | 688 |

  On seeds 31 to 60, which guided nothing, the worst p99 fell from 1,114 to 786 ms. The median was over 400 ms on 2 seeds, against 3 at 0fe3b940, so that known issue stays.
- **A wrong guess.** We blamed the notices, and tried leaving only one after each run of messages. The story's worst seed was the same with no notices at all, so that is not kept.
- **Cost.** The best seeds' p99 rose from about 320 to 420 ms, since a lost hand-over now waits for a resend.
