# The independent check

The lab is written with the product and shares its assumptions, so it can miss what the product misses. `audit/` was
written from the brief and the documents by a model that read none of the Go code. Another, which wrote no product
code but did read it, added upgrades, retention, damage, failed syncs and jams. The audit's README lists the promises
and the faults. Its runs are real processes. They shared a 32-core machine with other work, at a load of 17 to 50,
so their times show a direction and no more.

## The last check

Commit 3470012, and 46476fc just before it. Each run was made once, with a fresh seed. **No promise was broken.**
Unless the flags say otherwise there are 32 members, 300 messages a second and 15% loss. A wait includes the
partitions and downtime that it met. The older program is d280746.

| Commit | Flags | Messages | Deliveries | Refused as full | Median wait | Worst median over 4 s | Settling |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3470012 | `-seed 1543 -from-now` | 9,714 | 351,984 | 6% | 1.7 s | 6.6 s | 3 s |
| 3470012 | `-seed 2671 -hardware -retain 1000000 -from-now` | 9,841 | 349,734 | 4% | 1.4 s | 3.7 s | 52 s |
| 3470012 | `-seed 3389 -older` | 6,725 | 225,370 | 24% | 16 s | 26 s | 59 s |
| 3470012 | `-seed 9463 -hardware -retain 300000 -members 10 -rate 30 -loss 25` | 1,149 | 16,472 | 3% | 0.0 s | 9.6 s | 38 s |
| 46476fc | `-seed 4127 -from-now` | 10,768 | 391,997 | 2% | 0.3 s | 5.5 s | 10 s |
| 46476fc | `-seed 5903 -hardware -retain 1000000 -from-now` | 4,614 | 145,120 | 45% | 37 s | 56 s | 66 s |
| 46476fc | `-seed 7211 -older` | 7,953 | 286,466 | 16% | 5.5 s | 18 s | 41 s |
| 46476fc | `-seed 8849 -hardware -retain 300000 -members 10 -rate 30 -loss 25` | 1,232 | 17,592 | 2% | 0.1 s | 5.0 s | 4 s |

Every run that took over 30 s to settle had a destroyed message to report as missing.

- **Simulated:** 10,000 drawn scenarios on each commit, from seeds 84,200,001 and 73,100,001. None failed.
- **Old folders:** three d280746 nodes wrote 14,000 messages, with sealed segments, a floor and 300 unconfirmed, and were
  killed. Both commits opened the folders with the same logs and positions, answered old keys with the old IDs, sent
  the 300, and served all to a new and an old joiner. This was a one-off script.

### What is still open

- **A jam followed by dense faults can stall a busy channel.** With seed 5903 it stood nearly still for 18 s after
  the last fault, with no load. A 277-byte message at height 6, by an author whose disk had been wiped, stayed
  with 3 to 5 members for 12 s. Such low side branches seem to spread slowly among members that are all catching
  up. That cause is a guess. Seed 7 did the same twice. Seed 2671 did not, but nothing was changed to that end.
- **Mixed retention has one gap,** which `docs/limits.md` states. There a saved message can fail to reach everyone.
- **Old and new programs in one channel** deliver everything, but are as slow under these faults as old ones alone were.
- A member with retention can call its own message `unknown` without ever having shown it as `confirmed`.

## Choices

- **Every send is checked against its author's whole record,** not only against the message that it answers. Vector
  clocks in the payloads would do that too, but break when a disk is restored or cloned. The checker instead walks an
  author's record once for each reader, keeping the latest place in the reader's log of anything seen so far.
- **The record is the app's only state.** A power loss kills the driver too. It goes on from its record, with the last
  position and the unanswered keys, just as the documents tell an app to.
- **The kernel drops the packets.** Nodes learn each other's addresses, so a proxy would be bypassed. The checker also
  tests the test: no message written during a partition may cross it.
- **What may be lost is defined narrowly:** a message that was never confirmed, and was only ever on disks that were
  destroyed.

- **New kinds of fault are behind flags,** so that an old seed still draws the same faults.
- **A jam drops packets and does not queue them.** The kernel at hand lacked the queueing discipline that was tried.

`go test ./audit` plants 38 violations, and each must break exactly the promise that it was planted for.

## What it found

| Commit | Finding | Fix |
| --- | --- | --- |
| 3961868 | **A member that joined from now lost new messages, silently.** An author who is behind writes at a low height, under the member's floor. | 4351c62 |
| 88f345b | **A member never fetched a message that all nine others held** (`-seed 51 -members 10 -rate 30 -loss 25`). | fe2aba8 |
| 9375eb1 | A destroyed dependency was called missing only after 50 to 78 s of settling. | 2461579 |
| 9375eb1 | **A busy channel collapsed after a partition:** a median wait of 46 s. No promise was broken. | Much better; see below |
| 7f946ce | **A member with retention could go unheard for ever** (`-seed 7 -hardware -retain 1000000`). It delivered five messages whose deps lay under its floor and had been destroyed. Nobody else could deliver them, nor anything that it might write after them. d280746 has the fault too. | e0cf7a0 and 6f5baf2; see [citing-under-the-floor.md](citing-under-the-floor.md) |

The first was found not by the audit but by a chat bot, built from the manual as a new user would. The audit had no
member that joined from now. With one added, seed 1 gave 27 lost messages, and none after the fix. The last came with
the first run of 32 members that had retention. Both times the bug lay in what the audit listed as not checked.

The second came once, and its seed passed six times before the fix. The evidence for the fix is that the simulator
reproduced a loss of that shape.

The collapse once looked fixed after a single good run, and that was a wrong guess. Each row is one run of 32 nodes, with
about eleven lost or replaced disks and two kills of everybody in a minute.

| Commit and seed | Messages accepted | Worst median wait over 4 s |
| --- | --- | --- |
| 3961868, 1 | 6,750 | 33 s |
| 88f345b, 1 | 9,133 | 4.8 s |
| f23f2c2, 1 | 6,065 | 36 s |
| f23f2c2, 2, with `-from-now` | 7,715 | 28 s |
| 44059b5, 1, with `-from-now` | 9,651 | 7.0 s |
| 7f946ce, 2, with `-from-now` | 9,565 | 9.0 s |

The two last checks above make four good runs in a row without jams. Fewer members at the same rate fill their outboxes
of 100 sooner: 16 of them, over 200 s with `-hardware`, had half their sends refused (598e0b0, seed 8).

### Failures that were the audit's own

Another model judged each correction.

| Failure | Correction |
| --- | --- |
| A cloned disk carried 1,323 deliveries across a partition | A clone waits for the partition to end (72c1d14) |
| 49 unconfirmed messages were required from a backup that was restored, ran for 4 s and was wiped | A backup counts only while some disk descends from it (598e0b0) |
| A member with retention called its trimmed messages `unknown`, as `docs/api.md` says it does | They count as confirmed, and must outlive its disk (598e0b0) |

## Real power loss

One run, of 5256e70, which is before all the fixes on this page.

| | |
| --- | --- |
| Machines | 8 virtual ones of 2 cores, with ext4 and a 1,500-byte MTU. Four had their disks held to 1,000 operations a second. |
| Members | 32, four to a machine |
| Network | 15% loss, and a round trip of 30 ms within a half and 90 to 110 ms between the halves. None of it within a machine. |
| Load | 150 s, with 300 messages a second offered for 90 s; then 90 s to settle |
| Faults | 30 power losses of a machine, including all eight at once, twice. Two partitions, with power losses inside. One pause. |
| Control | An unsynced file was written at each start. It was empty after all 30 losses. |
| Result | **No promise broken.** 12,583 messages each reached all 32 members once and in order: 402,656 deliveries. No position went stale. |

It was slow, though. The machines were 80% busy, the median wait after the first partition was 15 to 39 s, and 7,263
of 19,895 sends were refused as full, with the audit's outbox of 100. The last delivery came 51 s after the load
ended. It has not been repeated with the audit.

## Earlier local runs

They have 8 to 32 nodes, 3 to 300 messages a second, and 15 to 30% loss.

| Commits | Runs | Runs in which the product broke a promise |
| --- | --- | --- |
| c7aa25d to ebfd1d5 | 79 | 1, on 88f345b |
| 44059b5 to b7e5e31 | 15 | 1, on 7f946ce |

## Changes to tests

Every change to the tests, the lab and the scenarios from d280746 to 3470012 was read. No judge, target or older
test became looser.

| Change | Verdict |
| --- | --- |
| The excuse for a stale position (0ab35fa) | Stricter. The old one was looser than `docs/storage.md`. The row added there was excused before, and follows from the page's text. |
| Bytes a delivery with no loss (303946b) | The case that had been set aside, with its budget: 1,809 of 2,000 |
| A wait for a dead phone's last packets (45eae23) | As strict, and the old test was wrong: two members got the "lost" message within 100 ms. |
| The same after a cut (7f69ae9) | As strict. A cut stops only packets sent after it, but the old test was not seen to fail. |
| Mock ciphers in the test of determinism | Eight workers now run only with them. One and three still use the real ones, and all three must agree. |
| Queues that members share (new) | It fails on 46476fc's product and passes on 3470012's. |

Three new stories were made easier before their first commit. They replace no committed test, but **they are not as strict
as their drafts, and the drafts were not wrong.** Each draft's setting was put into today's story, and run on 46476fc:

| Story | Draft | Committed | With the draft's setting |
| --- | --- | --- | --- |
| A herd keeps the stream | Downlinks of 3 Mbit/s | 6 | Catch-up takes 60 s, against the story's 43. Nothing is lost. |
| A carrier with a weak downlink makes way | 2 Mbit/s | 1.2 | It does not within 5 s. |
| A quiet channel beside an overloaded one | 600 ms, from the start | 2,000 ms, from the sixth second | 1,896 ms; 1,827 as committed. It was measured over the limit on 3 of 12 seeds. |
