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

We kept none. It costs time and no right answer, and each cure weakens the promise or needs a list of debts for each call. docs/limits.md states it.
The root is how long a dead link lasts, so that is where to look next.

A wrong turn: the first version of the story healed the wrong phone, and showed a fifth of all calls failing with no neighbour.
