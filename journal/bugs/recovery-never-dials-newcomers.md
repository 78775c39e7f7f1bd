# A restored node waited for good for members that it never dialled

- **Found by** a model while it tested another fix, in the simulator, and then on real nodes.
- **How it showed.** A channel grew from 2 to 20 after a backup. With everybody online, the restored node still refused sends after 120 s and named 12 members as out of reach (real, at 366cc61).
  In 14 of 16 simulated channels of 6 to 27 it was still waiting after 15 minutes.
- **Cause.** It learns those members' names from its neighbours' rolls, but dialled only addresses that it had. In a quiet channel they have links enough, and never dial it.
- **Fix.** It dials them by ID, through a neighbour and the introducer. That left 5 of the 16, all with no introducer, where the member was two links away. So it also asks the mesh for a link for each member that it misses. All 16 then ended within 64 s.
  One in 24 larger ones still hung, since all of a member's neighbours were themselves relayed. So it also dials the addresses that the rolls give. Of 60 channels of 26 or 42, the slowest then took 86 s.
- **Test.** `TestBackupReachesTheMembersThatJoinedAfterIt` fails without it. Case `restores/ends_in_grown_channel`.
- **Cost.** While it waits, a recovering member links to all members in reach, up to 48.

A model acting as tester found the same cause between two phones behind symmetric NAT, which can only be relayed: case `restores/ends_with_member_behind_nat`.
