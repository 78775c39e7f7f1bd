# Reads that brought nothing kept a phone from asking its neighbours

- **Found by** seeds 94030161 and 94000136 of `skein-lab fuzz --brief --tunnels`. All figures are simulated.
- **How it showed.** A phone was linked to an awake member that had a branch which had expired at the keepers. It got about one message of that in a wake, from the top down, and had delivered none after 40 minutes.
- **Cause.** A member of the mesh asks its neighbours for nothing while it catches up from the feed, and a read counts as that for its first 2 s. Each wake read from the keepers again for the denied IDs, which took most of the wake.
  Our wrong guess was that nothing sends ancestors under a phone's retention. The phone in 94030161 has no retention.
- **Fix.** In a quiet channel, a member that waits for a denied ID goes on asking its neighbours while it reads. Both seeds then passed at each of four timings, where 94000136 had failed at three.
- **Test.** Seed 94030161 in `TestSeedsThatHaveStrandedBriefSleepersInTunnels`, seen to fail.
