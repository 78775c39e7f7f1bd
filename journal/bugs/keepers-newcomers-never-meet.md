# Newcomers that had joined through keepers could not find each other without them

- **Found by** `cases/promises/keepers_newcomers_outlive_their_fleet.py unlisted`, on real nodes, before any release.
- **How it showed.** In a channel with no introducer, 21 phones joined through the keepers and never linked. The older members fell asleep, and the fleet died. After 90 s all 21 still lacked messages, and the one that the case printed had no neighbour. All had everything 17 s after the sleepers woke.
- **Cause.** A guide names the same eight members to everybody for a minute, and those were asleep. When newcomers still linked, they met each other on the way in.
- **Fix.** A seat answers each newcomer with the addresses of the four before it, in place of four of the eight. That costs no packet. Renewing the guide more often would cost each follower one, and would only shorten the minute.
- **What is left.** A phone knows a bounded number of addresses, so with no introducer it can still be cut off until one of those wakes.
- **Test.** `TestNewcomersWithNoIntroducerFindEachOtherWhenTheFleetDies` failed without the fix.
