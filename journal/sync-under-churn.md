# Why does Sync run out of time under churn?

In runs on real nodes with delay and faults, 30 calls ran out their 20 s, many on linked members that showed `synced`.

We played it in a throw-away story: 20 phones, 70% behind NAT, 10-20% loss, five messages a second, and each second a kill, sleep, cut or freeze of 1 to 15 s.
Of 2,753 calls on members that no fault hit, 170 took over 20 s, and 161 of those showed `synced` (simulated, 16 seeds).

**Cause.** In all of them the call was waiting for a silent neighbour, or redialling one. None lacked a message that had been named.
One silent neighbour costs 7 to 16 s until its link ends, and 3 s of redialling. The waits form chains in two ways. The neighbour that is asked in its place may vanish too.
And a round that has left one out is followed by another, which asks everybody anew. `Status.Synced` goes by the first round, so it is true meanwhile.

| Throw-away patch | Over 20 s | Breaks |
| --- | --- | --- |
| None | 6.2% | |
| Ask no further neighbour after 3 s, once a witness has answered | 5.2% | A holder among the further ones is missed |
| Wait only 3 s for those asked later | 3.9% | The same, and a redialled holder must be exempt |
| No second round. This bounds what asking only the left-out neighbours again could gain. | 2.9% | As patched, the promise to wait for a linked neighbour |
| The last two | 1.6% | Both |

We kept none of these, since each weakens the promise.

## The cure: find the dead together

The chain's root is that dead links are found one after another. So once a question of the app's round has had no answer for 2 s, every silent link is pinged.
And whoever is asked in place of another is the neighbour that was heard last. Each asked neighbour is still waited for until its link ends, and redialled for 3 s.

`TestSyncWaitsForVanishedNeighboursTogetherAndNotInTurn` is the story: six callers, while one of 14 others vanishes each second. These are eight seeds each at 5 and 60 messages a second (simulated).

| | Calls | Over 20 s | p99, s | Longest, s |
| --- | --- | --- | --- | --- |
| Unchanged | 1,431 | 16 | 20.0 | 39.0 |
| Ping every silent link | 1,778 | 0 | 10.4-11.6 | 17.8 |
| **And ask the last heard** | 1,865 | 0 | 7.8 | 14.5 |

**What is left.** While nobody is a witness, as in a channel's first 40 s, rounds repeat for 10 s, and each may meet a newly dead link. There 3 of 1,335 calls took 20 to 21.4 s, against 20 of 1,174 before.
Our story at first had only that case, so that asking the last heard seemed to gain nothing.

A wrong turn: the first version of the story healed the wrong phone, and showed a fifth of all calls failing with no neighbour.
