# Linked members whose other neighbours went offline never found the rest

- **Found by** a model acting as tester, on real nodes, in plain use.
- **How it showed.** A quiet channel of 16 has no introducer. The four other neighbours of two linked members are switched off. The two and the other ten stayed apart, though they had met. Both sides said `synced`, and confirmed their messages.
- **Cause.** Members whose links had been closed as surplus were dialled only by a member with no link at all. One link was taken to mean "not cut off", but its other end was cut off too, and walks cannot leave an island.
- **Fix.** A member with no anchor from an introducer dials all that it knows of, once for every two links that it loses, or when a loss leaves it one. That takes in the roll, since the mesh keeps only 12 such members.
- **Numbers** (simulated: 30 members, of which 7 stay; runs of 60 in which two that had met stayed apart). 22 before, 9 with the mesh's own list, and 0 with the roll too.
- **Weighed.** Falling back only while short of links misses an island of five, which fills its own links. Falling back for as long as anybody is absent would open and close links for ever.
- **Cost.** In such a channel two losses cost a handshake with each known member, and the offline ones are then retried, one every 30 s in all.
  Phones that nap cause such losses all the time, and the mesh then becomes nearly complete. A model acting as tester reported 299 packets a second for 24 members, against 103 before the fix (real, one run). We did not measure that again.
  We weighed counting only losses that last, or falling back only once in some minutes, and built neither. Each leaves an island apart for that long, and both sides say `synced` meanwhile.
- **Left.** Survivors that have never met or heard of each other cannot meet without an introducer. With the mesh alone, 8 of 40 were in more than one piece in 29 of 60 runs, and in 43 before.
- **Test.** `TestMembersWhoseOtherNeighboursVanishFindTheRestWithNoIntroducer` failed on 80 of 80 seeds before the fix, and on none after. `TestMembersThatHaveMetDoNotStayApartWhenMostOthersGoOffline` fails without the roll. The case `connectivity/linked_pair_rejoins_channel` passes.
