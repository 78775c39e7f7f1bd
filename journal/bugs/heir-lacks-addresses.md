# A member that knew only a leaver was cut off for good

- **Found by** models acting as testers, on real nodes at 366cc61, in three ways. All need a channel with no introducer.
- **How it showed.** A member that was online never got a confirmed message: it was the ninth absent member of a leaver; or the heir was killed just after the hand-over. And a folder with no file of neighbours never linked.
- **Cause.** A roll frame has room for eight addresses, and a leaver always sent the same eight. The addresses on a stored roll were dialled only by a leaver.
- **Fix.** A leaver sends each neighbour all its addresses, eight at a time. It asks a neighbour to be its heir only once each page has arrived, and the heir answers only once all are on disk. Members of 366cc61 take the pages too.
  The addresses of its other neighbours go with them, since those may not have met. Every member gives the mesh its roll's addresses at each start, and daily, since the mesh forgets after a week.
- **Tests.** `TestLeaverHandsOnTheAddressOfEveryMember` and `TestMemberDialsItsMemberListAlthoughItHasLostItsNeighbours` fail without it. Cases `leaving/more_than_eight_members_stay_connected`, `leaving/successor_remembers_addresses_after_restart` and `disk_damage/links_outlast_bad_sector_in_neighbours`.
- **Cost.** A frame for each eight members before a leaver hands its log on. At first each took a round trip, which [was too slow](leave-pages-take-long.md).
- **Left.** A crowd has no roll, so its leaver hands on no addresses. Such a channel needs an introducer, or members that have met more than one other.
