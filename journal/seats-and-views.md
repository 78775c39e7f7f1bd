# When does a keeper's word count?

**The problem.** A message is kept once two of three keepers have it, and a `Sync` asks two. Any two pairs overlap, but only while disks stay what they were.
A gives a receipt, is wiped, and refills from B and C. Only then does B store the message and give the second receipt. A `Sync` at A and C misses it.
An exhaustive model of one message and two changes had shown that, and that two rules mend it: refill from *both* siblings, and let two words count only under equal views.
That left open what a view is of, how a keeper knows that it must refill, and what a refill copies.

## A view for each shard

| Option | Why not |
| --- | --- |
| A view for each channel | A new channel looks like a wiped one, so making one needs all three keepers. A start writes 6,000 views at each sibling. |
| Rendezvous hashing of each channel over the keepers | 15 channels touch nearly every keeper of 12, and each costs the phone a handshake. |
| **60 shards, each with three seats in the list** | A fleet is limited to 180 keepers, and the list is about 700 bytes for six. |

A keeper that is ready in a shard knows that it has given no receipt in a channel that it has no ticket for. So a new channel needs only two keepers.
The fleet's own first start looks like three wiped disks. `keeper init` settles that: nothing can have been kept under a key that was made with the folder.

## Every start is a new generation

A volume that was rolled back looks like one that was not. I looked for a way to let an ordinary restart go on with one sibling, such as a counter of commits that the siblings remember.
Each fails the same way: C is paused, A and B keep a message, A is rolled back, and B is down. Nothing that C knows tells that from a restart.

So there is one rule for a restart, a restore, a wipe and a replacement. A generation then need not be stored, since whoever forgets it must itself compare with both.
It is a count and a random salt. The count lets two siblings agree on the third's latest run when that died after meeting only one of them.

**The price** was that one dead keeper and one restart stop a shard, which is an ordinary upgrade on a bad day. **Fences** remove that: two that run give the silent third a
generation that no run has, copy from each other, and from then on each has everything.

- My first sketch fenced whomever a keeper could not hear. One bad link would then fence both its ends, and leave one keeper counting. Now no keeper in reach may have heard it.
- I also wanted a fenced keeper to come back through one sibling. That is wrong: the other still believes that it has everything.
- So fencing has a price of its own. If B is cut off for 5 s and C dies before B is back, B waits for C.

## One feed

Handing on tickets, replicating, comparing at a start and refilling looked like four protocols. They are one: each keeper lists its channels in the order of their last changes,
and its siblings poll from a cursor. A start reads from 0. What it lacks at the first end of the feed bars that channel, and no other.

## How it was checked

A test drives the real state machine through drawn kills, cuts, wipes, rollbacks and replacements, with every call delayed at random, and a replaced keeper running on.
I then took out one rule at a time.

| Rule taken out | First workload: a message every 20 turns, offered until all have it | Present one: a message each turn, with late retries |
| --- | --- | --- |
| Both siblings | Fails at seed 32 | 1 |
| Generations in the view | **Passes 500 seeds** | 5 |
| Not counting until copied | 16 | 1 |
| No standing in without a fence | 184 | 199 |
| Nor while it lacks something | **Passes** | 408 |
| Nor before the sibling knows the fence | Passes | Passes |
| A list is stored before it takes effect | Passes | Passes |

The first workload missed the very fault that views are for. The last two rules rest on argument alone.

`skein-lab fuzz --keepers` runs whole nodes, with an operator that changes the fleet without waiting. Most of its first failures were the simulator's: it did not know that a newcomer may take its
start from a keeper, or that a run is not over while only keepers have a message.

## What is left

- A rolled-back volume beside a second lost disk is not noticed. A plain copy of a folder is, by its time of birth.
- A keeper's address is an IP address. A phone whose three keepers have all moved or gone needs a new pass, or a neighbour with the new list.
- The operator's key cannot be replaced.
