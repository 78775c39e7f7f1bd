# Do the feed and the fronts keep their promises?

A model that wrote neither tested them, on real processes unless it says otherwise. The runs shared four cores of a busy machine, so their times are rough. "Old" is aa13b6f9.
No record had a lost, doubled, reordered or leaked message, or a `Sync` that lacked a kept message. Two other answers were wrong, and are fixed.

## The promises, and what was tried

The cases are in `cases/promises` and `cases/upgrade`. Their phones can reach only the keepers, so the mesh cannot hide a fault of the feed. `feeds.py` records what each
author sends and has read, and which messages are known to be kept. It checks each `Sync` against those, and in the end each log for loss, copies, order and text.

| Promise | Tried | Result |
| --- | --- | --- |
| A position works at any holder | `feed_keeper_fails_in_a_read.py`: the keeper that is being read is killed, frozen, wiped or rolled back | Held. 3 MB and the news took 13 to 18 s at 3 Mbit/s. |
| Short wakes add up, also inside a long bundle | The same case: a phone on 0.4 Mbit/s is killed about 45 times, among bundles of 60 KB | Held |
| Another order at a keeper costs no message, and a later seat packs for a dead one | `feed_keepers_log_in_other_orders.py`: each keeper is killed, and then cut off from its siblings | Held, but **slowly**: see below |
| No ban or redaction is outlasted by a stream | `feed_ends_at_a_ban.py`: a ban, a revocation, a ban beside a frozen keeper, and redactions ahead of a reader | Held. No phone got a message that was sent after it was shut out. |
| Retention skips nothing in silence | `feed_is_trimmed_under_its_reader.py` | Held. `Sync` failed until the author was in reach. |
| The board is never behind a view, and a keeper with a lost or old disk does not count | `fronts_never_vouch_for_a_stale_log.py`: the only whole holder is dead | Held. All 20 such calls of `Sync` failed. |
| Wakes resume, and a restart costs one full handshake | `fronts_tickets_and_addresses.py`, also from new addresses | Held. A follower whose NAT moved it paused for 2 to 3 s. |
| A keeper answers on a wildcard, and no second one takes its port | The same case: second addresses, a NAT, and an MTU of 1,000 | **Broken** in the old release too, and [fixed](bugs/keeper-at-a-second-address-never-counts.md) |
| A postponed call costs only time | `feed_keepers_postpone_old_and_new.py`: each write of the keepers takes 0.4 s. Also a reading of every caller that can get that answer. | **Broken** twice, and fixed: [an attach](bugs/postponed-look-attaches-another-fleet.md) and [a second join](bugs/postponed-second-join-is-never-shown.md) |
| The same | Simulated: 120 drawn seeds (owned, brief and attached) on a build whose keepers postpone 60% of the calls in 4 s of every 10 | Held |
| Old and new nodes stay correct together | `feed_old_and_new_roll_under_load.py`, open and owned | Held |
| Old folders open whole | `feed_opens_the_last_releases_folders.py`: all are killed, one in a catch-up and one with unsent messages | Held, with the same positions |
| The fronts share nothing unguarded | Keepers built with `-race`, in three of those cases and in `pushes_run.py`. Phones too, in one case. | No race |

All those cases passed again after the change that reads from several holders, and once more after the first seat became the carrier.

## Recorded runs

| Seed | Run | Result |
| --- | --- | --- |
| 610102 | `apps_run.py keepers=3,owned,wakes,quota,wipe,acts=2,secs=100,rate=40` | Passed, with 1,334 sends and 72 faults |
| 610103 | `apps_run.py keepers=3,wakes,expire=300000,retain,offices,rollback,secs=90,rate=40` | Passed, with 2,310 sends and 74 faults |
| 610104 | `apps_run.py keepers=3,old=…,owned,wakes,offices,secs=90,rate=40` | Passed, with 1,941 sends and 59 faults |
| 610106 | `main_job.py phones=16,rate=300,secs=45,hasty,nat` | Passed, with 13,299 sends. It settled in 31 s, and the old build in 12 s after 10,749. |
| 610107 | `skein-lab run`: 30 phones, 100 messages a second, sleepers, and kills of keepers | Every promise held, in 146,972 deliveries |
| 610101 | `apps_run.py keepers=3,wakes,wipe,rollback,splits,kgap=12,secs=100,rate=60` | **Stuck**, and not checked. A second run did not get stuck, and passed. |
| 610109 | `pushes_run.py keepers=3,owned,churn,wipe,secs=70` | **Stuck**. With `accept-loss` it passed. |
| 610105 | `apps_run.py keepers=4,wakes,uplink=1,fromnow,leave,wipe,replace,secs=90,rate=60,size=4000` | **Stuck**. With `accept-loss` it **failed**: no newcomer synced within 40 s. |
| 610108 | `channels_run.py keepers=3,allkept,owned,moderate,pockets,tunnels,rollback,joins,secs=80` | **Ended early**: a phone's process was gone, with nothing in its log. A second run passed. The cause is not known. |

*Stuck* is the state that `docs/keepers.md` describes: a folder was lost while both other keepers had restarted or been cut off. These changes do not touch that rule. The rigs draw such
overlaps and never run `accept-loss`, so they then wait until their limit. The second runs used a copy of the rig that runs it after about 12 s.

The newcomers of 610105 read steadily, at a third of one keeper's `--uplink` of 1 Mbit/s. Alone, such a catch-up of 2.2 MB took 79 s. It took under a second with the old build, whose links ignored that setting.
With slices from several holders it took 3 s, in one run. That is more than the keepers' budgets allow, so it probably came over the links. The seed still failed with that change.

## A later seat holds a long page

After a keeper's fault, an author's messages were sometimes kept only after 7 to 16 s. The first guess was that phones cite bundles which only a cut-off keeper has. That was not shown, and no fault is needed.

A visitor sends a page of over 3,000 bytes to one keeper, chosen by its key. A later seat then waits 2 or 4 s for a packer that never got the page. An author that goes on writing has another long page by then, and so stays behind.

| The page goes to seat | 0 | 1 | 2 |
| --- | --- | --- | --- |
| Before the feed (simulated) | 0.2 s | 0.4 s | 0.6 s |
| With the feed | 0.2 s | 2.1 s | 4.7 s |
| If a later seat packs a long page after 0.5 s | 0.2 s | 0.6 s | 0.6 s |

`TestAClientsBacklogIsSoonKeptInABusyChannelWhicheverKeeperGetsIt` shows it.

## The tests that the changes edited

| Test | As strict as before? |
| --- | --- |
| `TestLaterSeatPacksOnlyWhatTheFirstHasNot` | **No**: 1 s had become 2.5 s. It now bounds the designed 2 s from both sides, and a new test has the 1 s for a first seat that is silent. |
| `TestABacklogThatOnlyOneKeeperHasIsPacked…` | It had moved from seat 0 to seat 1. It now runs all three. |
| `TestTheFirstLiveSeatPacksABacklogOnce` | Stricter: one copy in place of 1.25 |
| `latekeeper_test.go` | **Partly.** It is stricter for a wait of 1 s, but had lost that a keeper which is a little late gives backlogs less. `TestALateEngineGivesBacklogsLittleOfEachStep` has that now. |
| `TestABusyKeeperServesFirstThoseThatWaitInSync`, since renamed to `TestAClientThatWaitsInSyncAsksBusyKeepersAgainSooner` | **No.** Its keepers used to stay busy, and serve only the caller of `Sync`. The feed has no such priority, so it checks only that this caller asks again sooner. |
| The two bounds in `help_test.go` | **No**: 25 and 20 round trips had become 55 and 50. The change that reads from several holders has restored both. |
| `TestABacklogComesOnce` | Yes for time, and stricter for bytes (1.1 in place of 1.5). It no longer asks that all three keepers send, by design. |
| `TestAQueueThatGrowsIsNoJitter` | **No**: it bounded only the median wait. It now bounds nine tenths of the packets by the same 100 ms, and they wait up to 82 ms. |
| `TestJitterIsNoQueue` | Not comparable, since it now bounds a transfer's time. It has one seed, and one of six others would miss its bound of 2, with 2.08. |
| `front/group_test.go`, for `triage_test.go` | Yes. Each of the five tests has a successor. At a stop, siblings' packets now go first, where visits did. |
| `TestAVisitorOfABusyChannelJoins…`, `thin_test.go`, `FuzzRequest` | Yes, for the new design. `FuzzRead` has the reads. |
| `tunnel_test.go` of the simulator | Stricter: three seeds are now required |
| `TestSummaryOfARun` | Yes. It was changed earlier, still compares exact values, and has a further case. |
| The worlds, `fates_test.go`, `guest_test.go`, `rig.py` | They only gain fields and audits |

## Not tried

A real suspended machine, IPv6, more than four fronts, a full table of sessions, and the expiry of tickets. No case makes sure that a phone reads from a helper.
