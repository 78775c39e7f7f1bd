# Failures and sleepers on real machines

## The questions

One machine of 32 cores holds about 300 real members of the busy channel, or about 6,000 phones of `kestrel-asleep.toml`. That leaves three questions.

1. **At 20,000 members, do those that were not hit stay under 1 s through a heal?** At a80de10 they waited 5.9 s on real machines, and the simulator did not show it.
   Branches now [ride the stream](late-branches.md), which has only been simulated.
2. **With keepers, do they stay under 1 s when half of the members die at once?**
3. **Do 400,000 real nodes with 21 keepers keep every promise,** while machines are killed, paused and cut off, and lose power? No real keeper has yet had more than a few hundred phones.

The smallest clusters that answer them: a rehearsal on a few machines, then a seventh of the network on three keepers, which gives each keeper its full load. The whole needs
256 machines of 8 cores, and is worth starting only if the seventh holds.
