# Above 400 KB a second, keepers dropped their packer's bundles and packed them again

- **Found by** a tester, which was a model, in `cases/load/flood_is_kept_as_it_comes.py` and `scenarios/packer-over-the-limit.toml`. Idle keepers took seconds to keep a message, and their logs got side chains.
- **Cause.** A node holds a bundle's publisher to one author's limit if the bundle comes from that publisher. Siblings get the packer's bundles from the packer, so they dropped them once its burst was spent,
  and so did phones that were linked to it. The second seat then saw none of its deposits logged, and covered for a packer that was at work. [Four other causes](../one-chain.md) made it do that too.
- **Fix.** Nobody throttles a seat, and a seat does not throttle what a sibling forwards. Keepers hold each author to its limit, and the channel to none.
- **Test.** `TestAFloodIsKeptAsItComesInOneChain`, and the case. In two runs of the case a message was kept after 0.53 and 0.29 s at most, where the tester had seen up to 7.6 s.
- **Cost.** A kept channel can now carry more than phones on thin lines can read. Those fall behind, and catch up afterwards. Phones of 0fe3b940 still turn away a linked packer's bundles above the limit, and fetch them later.
