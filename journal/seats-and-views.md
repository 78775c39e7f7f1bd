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

## "Ready" needs a witness

A keeper that was cut off for 7 s said "ready" until it heard of its fence. An operator who trusted that and stopped the next one had stopped the shard: `keepers/healed_keeper_blocks_no_sync` failed 4 of 6 runs.
There were two causes. The status rested on the absence of bad news, and the hellos between siblings had backed off like a phone's, to 15 s.

| Option | |
| --- | --- |
| Let a fenced keeper come back through one sibling | Still wrong, as above |
| Withhold the view too while no sibling answers | Needless: a stale view agrees with none that counts |
| **Ready only if a poll sent within 2.5 s has shown no fence** | No sibling can fence it for as long again. It counts from the sending, since an answer may be of any age. |
| **A server repeats its hello every 0.25 s at worst** | Ready within 1 s of a heal, after cuts of 7 to 56 s (simulated, no loss) |

The case then passed 6 of 6 on real nodes.

A drain was slow for a like reason: keepers with no shard in common polled every 2 s, also while one was handing channels to the other. At five times a second its test takes 1.1 to 1.3 s, where it took 4.1.

## A pass whose keepers are all gone

Drawn seed 400122 replaced all three keepers, each on its own address, and had no introducer. A handshake is made for the keeper's key, so a successor cannot even read the hello.

| Option | Why not |
| --- | --- |
| Dial those addresses through the mesh, which needs only the channel's secret | No keeper has a new channel's secret |
| Answer any hello that does not open with the keeper's key | A stranger would get an answer |
| Successors inherit the old keys | A lost key is the usual reason to replace one |
| **An inquiry, sealed under the fleet's public key** | One more kind of packet. It needs no state: it goes with each repeated hello, and the list that it leads to is signed. |

It also goes to a random other address of every list that the node has of that fleet. So one surviving address, or one channel that has followed the changes, is enough.

## Not waiting for a keeper that is gone

A recovery waits for every name on a roll, and a dead keeper never says that it has left. At first a member dismissed the absent names at a keeper's address in the moment that a list replaced it.
A model-driven test found restored members waiting for ever: they learnt the name from a roll later. A member can also get the list while its link to the dead keeper still stands.
An event was the wrong form for the rule. Now the name carries its seat, so anybody with a later list can tell at any time. A reserved folder number would have needed no new field, but one phone in 65,536 has drawn it.

## What is left

- Two volumes that are rolled back at once are not noticed. For one beside a lost disk, see acting-on-fresh-news.md.
- A keeper's address is an IP address. A phone whose list has no address left needs a new pass, or a neighbour with the new list.
- The operator's key cannot be replaced.

## Fresh seeds

21,900 fresh seeds of `fuzz --keepers` ran on seven successive builds, and four failed. No one build ran more than 4,000.

| Seed | Cause |
| --- | --- |
| 551415 | The product's: a keeper needed a link to pass a gap, and its sibling had all the links that it wanted. It now dials like a member that needs that very one. |
| 500193 | The judge's: a keeper started and was wiped in the same microsecond, and still counted as a holder. |
| 510720 | The simulator's: a newcomer was wiped before the judge heard what it could go without. |
| 572944 | The simulator's: a second device was copied with unsynced sends, which the original then lost and sent again. Readers marked the second try as a repeat, but both had one number. **Open**, as an expected failure. Copying only what is synced made it pass, but drew less, and was taken back. |
