# Tunnels in the simulator

**The problem.** No drawn seed had a member whose UDP is blocked.

| Option | |
| --- | --- |
| Run package `fallback` itself | Not built. It has goroutines, real time and TLS, so no seed would replay. |
| **Model what the engine sees of a tunnel** | A stream with no loss and with pauses, a new address at each opening, a metered member, and the real check of consent |

So the seeds say nothing of the search for a server, of a server that fails, or of its quotas. Only the cases on real nodes cover those.
The stream has no congestion control, so under heavy loss it is faster than TCP. Three seeds of other drawings gave the same trace before and after.

| Drawing (all simulated) | Seeds | Failed |
| --- | --- | --- |
| `--tunnels` | 600 | 0 |
| `--tunnels --attached` | 200 | 0 |
| `--tunnels --brief` | 100 | 5 |
| `--tunnels --brief`, with the corrected model | 300 | 11 |

**A wrong guess.** The first model searched for up to 1.5 s at every opening. A real node dials its last tunnel at once, so only the first opening does that now.
Of the five failures, 63004, 63005 and 63015 then passed.

**What is open.** A wake of 1.5 to 4.5 s loses three round trips to the opening, and then has a new address. We looked at five of the eleven seeds, and each passes with the tunnel left out.
In three a phone never passes a gap, perhaps because opening one takes two looks 1.5 s apart. In one, phones beside full keepers stop getting receipts from each other. In one, a phone never gives the keepers its message.
None is traced or fixed. `TestSeedsThatShowOpenBugsOfBriefSleepersInTunnels` has three.
