# A banned phone read from a member that had not heard of the ban

- **Found by** a model, in the case `promises/helper_serves_only_whom_it_may`. On a busy machine, 2 of 5 runs saw about 50 KB go to a banned key 7 s after the ban.
- **What the bytes were.** A trace of 13 such bans on real nodes showed that the helper's feed ends in time, 5 s after it is cut off. But the reader, which the keepers refused, then dialled keepers and members at once, since only a link could tell it why.
  The helper took it for a member, and in most runs sent it 7 to 12 KB on that link, which ended once the reader knew of its ban. None of those runs reached 50 KB. In the simulator, a reader whose links to the keepers are slow gets whole messages that way.
- **A wrong guess.** I first suspected the helper's rule for fresh records, which takes the word of any neighbour. The trace showed no stream after the link came up.
- **Fix.** A phone that a keeper refuses asks it for the records about itself and the fleet, in a new call. It believes the refusal only after that. So it knows of its ban before it links, takes no message, and passes the ban on at once.
  To append the records to the refusal would save a round trip, but released phones read on after a refusal in some calls.
- **The same fix** tells a phone that its fleet is banned, so `WaitKept` no longer fails with `ErrNotAdmitted` then. `Subscribe` may be called asleep, so it gets [the previews' refusal](banned-fleet-calls-a-writer-banned.md).
- **Tests.** `TestABannedPhoneHearsWhyFromTheKeepersBeforeItTurnsToAMember` and `TestAMemberOfABannedFleetIsNeverToldThatItIsBanned` failed without the fix. The case then passed 6 of 6 runs on a busy machine, with at most 192 bytes in that step.
- **Cost.** A banned phone hears the refusal two round trips later. A ban of over 2 KB, or a keeper of an earlier release, still needs a link.
- **What cannot be fixed.** A changed client can still read from a member that has not heard, and that member sends a few messages unasked when the link comes up. It cannot tell its own cut from a fleet that is down, in which members must go on serving each other.
