# A follower waited at a gap for good

**Found by** `skein-lab fuzz --seed 72035 --attached --mirrors`. Four followers had ten bundles parked for ten minutes. The members of the mesh had reported the gap as missing, and the followers reported nothing.

**Cause.** A visitor searches only for what two keepers have denied, and here they had not. Why not was not traced. Before following, the end of a visit after 20 s covered every such case. Following had switched that timer off.

**Fix.** The timer runs again. A follower holds it off only while it is up to date.

**Test.** `TestAFollowerThatWaitsAtAGapLinksAndSearches`.
