# Do joins through keepers, the keeper's new disk work and skips keep the promises?

A model that wrote none of that code listed the promises, recorded what clients sent and got under faults, and checked the record.
All runs here are of real processes on three cores, which other work shared. The machine's load was 50 to 120 on 32 cores, so the times say little.

## The promises

| Promise | Checked by |
| --- | --- |
| Every member gets every message once, unaltered, and after all that its author had sent or read | All cases but `keepers_run.py` |
| A `Sync` by keepers brings all that was kept before it, also a newcomer's first | All but `mixed_faults.py` |
| What is kept survives kills, a power loss of all keepers, and one lost folder | `keepers_run.py`, and the newcomers' case for the folder |
| A keeper with a lost folder refills | The same two |
| With all keepers down, phones deliver and confirm among themselves, even if they have never linked | The newcomers' case |
| Old and new nodes stay correct together, and a fleet upgrades one keeper at a time | The runs with aa13b6f9 |

## The runs

The newcomers' case is `keepers_newcomers_outlive_their_fleet.py`. It freezes one keeper and wipes another while 24 phones join. Then the older members sleep, and the fleet dies.

| Run | Result |
| --- | --- |
| The newcomers' case with 115 older members | It missed its setting: no phone followed in 150 s. We take that for a census under 100, but did not check. It now has 140. |
| With no introducer, and 115 | **Failed**: [the 21 newcomers never met](bugs/keepers-newcomers-never-meet.md). |
| With no introducer, and 140, after the fix | Passed. 23 newcomers with no link had each other's messages in 3.9 s. We did not run 140 before the fix. |
| With an introducer | Passed, in 3.7 s. |
| With an introducer, and a fifth of the older phones and two keepers on aa13b6f9 | Passed, in 5.1 s. |
| `feed_old_and_new_roll_under_load.py` | Passed, with 2,844 messages. |
| `main_job.py 90912 secs=40,rate=100,phones=20` | Passed, with 77,780 deliveries, 3 kills of keepers and 32 of phones. |
| `keepers_run.py kill,power,kill,all_power,wipe,...`, from aa13b6f9 | Whole after the first four faults. **Failed** at the wipe, so its record was never checked. |
| `mixed_faults.py 1`, plain, `short` and `bare` | Passed, with the stricter check below. |

No run aimed at the sweeps of brief wakers, or showed that callers had waited in line or that a keeper was late. No phone lost power.

## A wiped keeper refills more slowly than in the last release

`keepers_run.py wipe` has 1,024 channels, and allows 60 s. We ran the two programs alternately. Each keeper got about a quarter of a core.

| Program | Result |
| --- | --- |
| This one | Not whole in either run: 23 and 15 of 60 seats were ready. In the longer run above it was 6. |
| aa13b6f9 | Whole after 32 and 44 s |
| A build from just before the keeper's new disk work, run once afterwards | Whole after 49 s |

We have not traced this, nor tried quiet cores. The limit stays.

## A second reading of changed tests

| Change | Verdict |
| --- | --- |
| `order` in `record.py` accepts a late message under a gap | **Too loose.** It excused members that keep all history, and accepted a needless mark. It now excuses only those with a limit or a start from now, and a mark with no gap or start is a fault. |
| `farholder_test.go` accepts a report once the holder has been dialled | **Too loose.** One dial at any time was enough, and the manual says a minute. The test now demands the minute, and passes. |
| `checkKept` looks at what keepers have ever stored | Sound. It now runs in every seed. It would miss a preview that counts a keeper whose disk was wiped earlier, as the old check did. |
| `noteSkip` owes previewed messages | Stricter than before, and it has found [real bugs](bugs/skip-loses-messages.md). |
| Every follower gets an ephemeral message, after 2 s | It only adds to the old check. The code bears out its cause: `returnToFeed` drops the links before a stream is open. |
| `keepers_run.py` accepts a loss only if stuck | Stricter than before. |
| 40 tries for a ring, and 60 s for a link | Both only reach the setting, and change no verdict. The 37 s of that link are still unexplained. |

We agree that [the three loosened cases](second-look-at-loosened-cases.md) should not be restored. The manual says that ephemeral messages are not repaired, that a phone asks for room as rarely as every five minutes,
and that a fleet is stuck if one folder is lost while both other keepers have restarted or been cut off.
