# Do mirrors, followers and helpers keep their promises?

A model that wrote none of them tested them on real processes. The runs shared three cores, which were often saturated, so their times are rough. "Old" is aa13b6f9.
No record had a lost, doubled, reordered or leaked message, or a `Sync` that lacked a kept message. Four faults kept phones in the mesh that should have followed. Two of them are fixed.

## The promises, and what was tried

The cases are in `cases/promises`, and use the record of `feeds.py`. Their networks lose 10% of the packets during the faults. A crowd is 150 `skein node` processes with an introducer and seven keepers.

| Promise | Tried | Result |
| --- | --- | --- |
| A mirror costs time, and never a message | `mirror_fails_in_a_read.py`: a mirror is killed, frozen, cut off from the seats, and cut off from all | Held. `Sync` took 0.2 to 5.8 s. Mirrors sent 30 to 39% of the fleet's bytes. |
| The channel goes on without its packer | The same case kills each seat in turn | Held. Keeping and syncing took up to 5 s, and 10 s beside an old seat. |
| A mirror's word ends no `Sync` | The same case: the phone reaches all mirrors, and one seat or none | Held. All such calls failed. |
| A banned key gets nothing later from a mirror | `mirror_obeys_moderators.py`: a ban, a revocation, and bans beside a mirror that is cut off or frozen | Held. Each phone's last message was sent before the keepers had its ban. A cut or freeze lasted about 4 s, so the phone may have left that mirror meanwhile. |
| A lone mirror stops within 2 s, and redactions reach a mirror's reader | The same case | Held. It sees only what the phone gets and stores, and not the mirror's memory. |
| A helper enforces bans, and a metered one sends nothing | `helper_serves_only_whom_it_may.py`, also with a helper that is cut off or killed | Held. Under 2 KB came in 2 s, where a backlog takes over 100 KB. |
| Followers outlive a mirror, a seat and the fleet | `followers_outlive_their_fleet.py` | Held. With no keeper, three messages reached all 150 and were confirmed in 4 to 9 s. A seat's death cost 1 to 4 s, and once 16 s. |
| What keepers cannot take still reaches followers | `followers_get_what_keepers_refuse.py`: a full quota, a revoked account, two dead seats | Held, in 1 to 4 s |
| Searches, leavers and recoveries work among followers | `followers_are_summoned.py`: only one metered follower has the history that a sleeper lacks | Held, in 3 to 6 s, 1 s and 41 s |
| Ephemeral messages pass between followers and the mesh, and never from or to a banned key | The same case, and `followers_outlive_their_fleet.py` | Held. None came twice. At 10% loss 135 to 144 of 145 phones got one. Even with no loss, one or two missed it in three of the first four tries. |
| Members of the mesh return to the feed | The crowds' cases | **Broken** twice, and fixed: [a summons never lapsed](bugs/summoned-follower-never-returns.md), and [seats took the mesh for its core](bugs/mesh-taken-for-its-core.md). Two faults are open: see below. |
| Old and new nodes stay correct together | `feed_mirrors_beside_old_nodes.py` and `feed_followers_beside_old_nodes.py` in `cases/upgrade` | Held, but the second **fails** on its last bound: see below. |
| Nothing is shared unguarded | `-race` in the keepers of `mirror_obeys_moderators.py`, and in all nodes of the helpers' case | No race |
| All of it together | `skein-lab run --together`, seed 620101: 160 phones, 80% behind NAT, with sleepers and power losses. Keepers are killed and paused, and seven of eight go offline at once. | Every promise held, in 97,308 deliveries |

The cases of mirrors, helpers, summonses and the fleet's death were run again after the fixes.

## A crowd with no introducer

There a follower takes a dial by any member that it does not know for a newcomer's, and joins the mesh. It then dials further followers. So 19 of 150 phones followed after a minute.
A follower that ignored such dials would strand a newcomer whose invite names only followers. The fault is open, as `keepers/crowd_without_introducer_follows_keepers`.

## A crowd beside an old seat

With one old seat and 30 old phones, the case asks that 70 phones follow within five minutes of the fleet's restart. It failed in both runs, on that alone. In the second, 67 of the 120 new phones followed
after 155 s, and 68 at the end. That is about half, so the seats probably stopped at the first halving of the core. The cause is not traced. The fault is open, and the bound is unchanged.

## Mirrors on very thin uplinks

With seats of 6 Mbit/s and a channel of 0.5 Mbit/s, the siblings and four mirrors filled the seats' uplinks. Some mirrors fell behind and left the guide, and the mirrors then sent next to nothing.
Phones still synced. The cases use a channel that takes 3% of an uplink.

## Mistakes of the cases

These changes were made to the new cases after they had failed or missed their setting. The second and third have had [a second look](second-look-at-loosened-cases.md).

| The case | Why it was wrong | Now |
| --- | --- | --- |
| Found messages out of order, also in their author's log | Two threads sent for one author, and the record listed the IDs as the calls returned. A run with one phone had 55 such pairs against their heights. | One thread sends at a time. |
| Asked that every phone gets an ephemeral message | Nothing repairs those. | It asks for 95%, and no copies. |
| Gave phones 90 s to follow again | They ask as rarely as every five minutes. | It gives five minutes. The build without the second fix passed that once, so a Go test guards that fix. |
| Got `partial` for a revocation | Its moderator can reach no member. | It passes `"partial": true`. |

The helpers' case once missed its setting in a build with `-race`: the helper did not begin to serve. A helper that is short of CPU does not, but that was not shown to be the cause.

## The tests that others edited

| Test | As strict as before? |
| --- | --- |
| `sync/server_vouches_during_introducer_outage` | **No, and rightly.** It has the same bounds, but freezes the introducer that it used to kill. After a kill the old answer is unsafe, as [the bug's entry](bugs/introducer-outage-ends-servers-word.md) argues, and `docs/limits.md` lists that. It passed 6 of 6 runs. Nine earlier runs failed, whose shell had ended while the introducer was stopped. A trace of one showed that the introducer never answered again, and the same build passed in a session of its own. |
| `sync/server_vouches_after_introducer_restart` | Its bound had moved from 45 s to 50 s after the return. A trace confirms the reason: the server's next try was due 18 s after the return, and the first wake brought it forward. The documented 40 s count from there, and the server vouched 40 s later. But nothing checked that the server waits at all. It now **also fails if a `Sync` is vouched for within 40 s**, and passed 7 of 7 runs. If the first wake comes at the moment of the return, the server can vouch a call later, in the old release too. |
| `hung_test.go` | Yes. The old test stalls every file whose name contains `outbox`, where it stalled one, and has the same checks. |
| `packer_test.go` | Stricter: 2.35 s for 2.5 s, a lower bound, and three seats for one |
| `push/sender_test.go`, `push/window_test.go` | Stricter: two expected failures are now required, one within 0.2 s for 5 s. The literal 16 is the value of `firstWindow`. The model also waits for the window's own time. |
| `spread/gossip_test.go` | Yes. Only a result's type has changed. |
| `lab/sim/tunnel_test.go` | Stricter: two seeds have moved to the required ones, and a third is new there. One new seed is expected to fail. |
| The simulator itself | It only gains drawings and audits. Mirrors have dice of their own, but every eighth seed of a plain range now draws them. |
| `cases/open.txt`, `cases/run`, `record.py` | Stricter or the same: two cases are no longer expected to fail, and failures say more. |

## Not tried

Real followers at 300 messages a second, mirrors of several channels at once, a mirror's trimming, a change of the fleet's list under mirrors, followers in tunnels, and helpers behind NAT outside the lab's run.
