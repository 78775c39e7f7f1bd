# On a bad line a search outlasted 75 wakes

- **Found by** seed 91009843 of `skein-lab fuzz --brief`.
- **How it showed** (simulated). A phone lacked 49 messages after 40 minutes. Its search for two trimmed ones gained 0.3 s in a wake of 3 s.
- **Cause.** Only time with a link counted, and links took most of each wake. In half of the wakes there was none: a quiet group that wakes warm dials its last neighbours, and those were asleep.
- **Fix.** A stay that resumes a search counts at least 1.5 s, but never more than the break before it adds. A visit that ends with denied IDs dials a keeper, as a cold start does.
- **Test.** `TestAMomentsStayCountsWithTheBreakBeforeIt`, seen to fail before, and the seed. With the first rule alone that ended after 2,383 s. The dial has no test of its own.
- **Cost,** by the code. A sleeping holder can get as few as 18 of the wakes of such a phone to turn up. Each such wake makes one more link to a keeper.
