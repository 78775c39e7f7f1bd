# On a bad line a search outlasted 75 wakes

- **Found by** seed 91009843 of `skein-lab fuzz --brief`.
- **How it showed** (simulated). A phone lacked 49 messages after 40 minutes. Its search for two trimmed ones gained 0.3 s in a wake of 3 s.
- **Cause.** Only time with a link counted, and links took most of each wake. In over half of the wakes there was none, which is not traced.
- **Fix.** A stay that resumes a search counts at least 1.5 s, but never more than the break before it adds.
- **Test.** `TestAMomentsStayCountsWithTheBreakBeforeIt`, seen to fail before, and the seed. That is still marginal: it ends after about 2,300 s of 2,595.
- **Tried in vain.** Dialling a keeper as each visit ends gave a link in 37 of 80 wakes, against 31, and ended no sooner.
- **Cost,** by the code. A sleeping holder can get as few as 18 of the wakes of such a phone to turn up.
