# A newcomer that attached a fleet before it had met anybody split its channel

- **Found by** `skein-lab fuzz --brief`, seed 57003837, soon after 027ec258.
- **How it showed** (simulated). With no introducer, one phone visited the keepers and synced, while five others never heard of them or of it.
- **Cause.** The keepers ended its join. A visitor links for members that may lack the fleet, but its roll had none.
- **Fix.** An invite that names members and no keepers counts as such a member, until the phone has heard of any.
- **Test.** Seen to fail before: `TestANewcomerThatAttachesAFleetGoesOnDiallingItsInviter`.
- **Cost.** That phone links ever more rarely, as for a vanished member.
