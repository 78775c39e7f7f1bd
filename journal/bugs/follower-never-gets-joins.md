# A follower never learned of new members

**Found by** `skein-lab fuzz --seed 92058 --attached --mirrors`, which ended with members whose lists of joins differed.

**Cause.** A visit compares all records but the joins. Those came over the links that an awake member opened after 20 s, and a follower opens none.

**Fix.** The guide counts the seat's joins. A member with fewer does not leave the mesh, and a follower with fewer links at a random time. Sending joins in the feed would be cheaper, and was not tried.

**Test.** `TestAFollowerGetsTheJoinsOfThoseWhoHaveNotWritten`.
