# Failures and sleepers on real machines

## The questions

One machine of 32 cores holds about 300 real members of the busy channel, or about 6,000 phones of `kestrel-asleep.toml`. That leaves three questions.

1. **At 20,000 members, do those that were not hit stay under 1 s through a heal?** At a80de10 they waited 5.9 s on real machines, and the simulator did not show it.
   Branches now [ride the stream](late-branches.md), which has only been simulated.
2. **With keepers, do they stay under 1 s when half of the members die at once?**
3. **Do 400,000 real nodes with 21 keepers keep every promise,** while machines are killed, paused and cut off, and lose power? No real keeper has yet had more than a few hundred phones.

The smallest clusters that answer them: a rehearsal on a few machines, then a seventh of the network on three keepers, which gives each keeper its full load. The whole needs
256 machines of 8 cores, and is worth starting only if the seventh holds.

## Method

Every figure is real, and each row is one run. The machines are virtual, of 8 cores, with a 1,500-byte MTU, and their network is a tunnel on their own cores.
They run `skein-lab slice --together --keepers-apart`, and then `confer`. Clocks were set against one machine before each run. `settle` was shortened to save machine time,
so a pair that the judge calls lost had not arrived by an earlier deadline than the file's.

## The rehearsals

| Run | Commit | Machines | Load | Result |
| --- | --- | --- | --- | --- |
| 1 | 93acd1c | 5 + 3 keepers | `kestrel-asleep` at 8,400 phones; warm-up 60 s, `settle` 80 s | **Collapse.** 4.0 of 7.6 million pairs had not arrived, and 5,316 messages were unconfirmed. Packets were 150 ms late. |
| 2 | 93acd1c | The same | The same with the busy channel at one message a second; warm-up 100 s | Every promise held. By channel, confirmations had a p99 of 296-536 ms, wakes of 268-565, and pushes of 612. |
| 3 | 28308b4 | 32 + 3 | A seventh: 54,400 phones | **Collapse in the warm-up.** Stopped 50 s into the sending, and not judged. |
| 4 | 28308b4 | 32 | 2,500 members; a tenth is cut off for 12 s | Every promise held. The median went from 320 to 540 ms at the heal. The p99 was **8.2 s**. |
| 5 | 28308b4 | 32 + 3 | 2,500 members with keepers; half die for 10 s; `settle` 20 s | The median stayed under 290 ms while they were dead. **Collapse at their return:** 3.4 million pairs had not arrived. |

Nothing was duplicated, reordered or falsely confirmed in any judged run.

- **Run 1.** A sleeper that wrote in the busy channel published a bundle of one message through a keeper, and followed the stream from keepers. Phones that fell behind then did
  work in proportion to their backlog at every tick. See [visits](visits.md).
- **Run 2.** Joining filled the machines for 70 s, at about 700 packets a phone: see [what joining costs](cost-of-joining.md). Its live waits, of 80 s, were the lab's doing, by inference:
  all sleepers fall asleep in one instant, a cold one's process is ended 100 ms later, and on a busy machine its app had not yet recorded the nap. I first took them for awake members that had gone deaf.
- **Run 3.** A keeper answered about 500,000 handshakes for 54,000 phones, as estimated from its profile. Its socket dropped the packets of standing sessions along with the hellos, so those failed and began again.
  Phones did not back off. The simulator charged a keeper for handshakes and not for packets, so it showed nothing.
- **Run 4.** Under the same load, these machines were from 20 to 81% busy. The slowest took its packets 1.4 s late, from before the cut on, and each machine holds 3% of the members.
  So this p99 says little about the heal. Later runs leave out the slowest machines, by a probe that is taken first.
- **Run 5.** Those not hit sent 1,100 packets a second and 5.8 Mbit/s, which filled the machines. In a kept channel, each new link made a member tell all unanswering neighbours of the fleet again.
