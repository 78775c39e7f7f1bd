# A phone with short runs never got past a post that a void redaction had erased

**Found by** a tester. It takes no fault.

**What happened.** A moderator redacted a post, and the owner, who had not heard of that, demoted the moderator while offline. A phone that was behind, and was ended after each run of 4 s, got nothing in twelve runs beside three sound keepers.

**The cause.** A member refuses an erased post that only a void Redact names for 5 s, in the hope of a whole copy. It kept the start of that wait only in memory.

**The fix.** A run stores the void Redacts whose posts it has refused, and later runs accept those posts at once.
The first fix stored 64 posts in place of the Redacts. A tester showed that a bundle with more never passed, since the stored ones kept changing.
Accepting at once from a keeper was the other option. It does nothing for channels with no keepers, and the code cannot tell a keeper from a phone that serves.

**Tests.** `TestRunsOfASecondGetPastPostsThatAVoidRedactHasErased`, and the two cases `cases/redaction/short_runs_pass_*.py`.
