# The independent check

The lab is written with the product and shares its assumptions, so it can miss what the product misses. `audit/` was
written by a model that read the brief and the documents, and none of the Go code of either. Its README lists the
promises and the faults. All figures here are from real processes. The local runs shared a 32-core machine with other
work, at a load of 30 to 50, so their times show a direction and no more.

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

`go test ./audit` plants 31 violations, and each must break exactly the promise that it was planted for.

## What it found

| Commit | Finding | Fix |
| --- | --- | --- |
| 3961868 | **A member that joined from now lost new messages, silently.** An author who is behind writes at a low height, under the member's floor. With no fault at all, `echo x \| skein chat INVITE` from a newcomer never arrived, and `skipped` stayed 0. | 4351c62 |
| 88f345b | **A member never fetched a message that all nine others held** (`-seed 51 -members 10 -rate 30 -loss 25`). It had the next three parked for 93 s, beside 51 that waited for destroyed messages. | fe2aba8 |
| 9375eb1 | **A busy channel collapsed after a partition.** With 32 nodes and 300 messages a second the median wait reached 46 s, and settling took 37 s. No promise was broken. | **Open.** 8acfb1a helped in one run only |
| 9375eb1 | A destroyed dependency was called missing only after 50 to 78 s of settling. | 2461579: 37 to 46 s at 25% loss |

The first was found not by the audit but by a chat bot, built from the manual as a new user would: it answered 15
of 20 commands. The audit had no member that joined from now. With `-from-now` added, seed 1 gave 27 lost messages
and 693 out of order, and none after the fix. The fix has a limit, which `docs/api.md` states: an author more than
4,096 heights behind is still skipped, and counted. These runs are too short to reach it.

The second came once. Its seed passed six times on 0f2092b, *before* fe2aba8, so the 13 clean repeats after that fix
prove little. The evidence for the fix is that the simulator reproduced a loss of this shape. Another way to lose a
needed bundle was found and fixed in the same minutes, and which of the two this was is not known.

The third looked fixed after one run, and that was a wrong guess. Each row is one run of 32 nodes. Whether 88f345b was
lucky, the machine was calmer, or a later change undid the gain is not known. The faults are far denser than any
phone's: eleven lost or replaced disks and two kills of everybody in a minute.

| Commit and seed | Messages accepted | Worst median wait over 4 s | Settling |
| --- | --- | --- | --- |
| 3961868, 1 | 6,750 | 33 s | 28 s |
| 88f345b, 1 | 9,133 | 4.8 s | 3 s, the least possible |
| f23f2c2, 1 | 6,065 | 36 s | 20 s |
| f23f2c2, 2, with `-from-now` | 7,715 | 28 s | 4 s |

**One failure was the audit's own.** Seed 4 reported 1,323 deliveries across a partition. The new cloned-disk fault had
carried a folder from one side to the other. A clone now waits for the partition to end (72c1d14). The checker, the
limits and the draws did not change, and a second model checked that the test is as strict.

## Real power loss

One run, of 5256e70, which is before all the fixes above.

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
ended. This looks like the collapse above.

## Local runs

Every run after the first eight, which were made while the audit was still growing and gave the failures of seed 4 and
`-from-now` above. They have 8 to 32 nodes, 3 to 300 messages a second, and 15 to 30% loss.

| Commit | Runs | Deliveries | Runs with a broken promise |
| --- | --- | --- | --- |
| c7aa25d | 18 | 670,504 | 0 |
| 3961868 | 7 | 258,301 | 0 |
| 88f345b | 13 | 839,852 | 1 |
| 0f2092b | 18 | 204,759 | 0 |
| babca67 | 12 | 183,814 | 0 |
| f23f2c2 | 8 | 559,374 | 0 |

## Repeated after the last fixes

Another model, which wrote none of the code, ran the audit on ebfd1d5. Each run was made once, with real processes,
on the shared machine at a load of 25 to 35. **No promise was broken.**

| Flags | Messages | Deliveries | Refused as full | IDs called missing | Settling |
| --- | --- | --- | --- | --- | --- |
| `-from-now` | 6,342 | 206,635 | 2,296 | 0 | 9.8 s |
| `-from-now -seed 8317` | 7,071 | 232,953 | 2,012 | 5 | 54 s |
| `-seed 6029 -members 10 -rate 30 -loss 25` | 1,195 | 18,686 | 35 | 0 | 4.3 s |

Waits were not measured, and the busy runs refused about a quarter of their sends, so the collapse above stays open.
Real power loss was not repeated.

It also read three tests that had changed.

| Test | Verdict |
| --- | --- |
| `TestLargestMessageFits` (9fab2f0) | As strict: the largest payload now has 66 deps, not 33. It does not try 200 deps with a smaller payload. A one-off loop over payloads of 61,000 to 65,536 bytes did, and all fitted. |
| The stories in `lab/sim/hostile_test.go` | Byte for byte the strict ones that were set aside while they failed. They pass. |
| The excuse for a stale position in `lab/sim/rot.go` (693632b) | Much narrower than before for two bad bytes, but wider in one case, and **looser than `docs/storage.md`**. |

The wider case is one bad byte in the last commits. It was excused only after the phone had lost power, and now is
after any restart in a run with `MidOperation` or a power loss. Two bytes are excused if they are up to two records
apart, even if both are in bundles or the segment is sealed, where the manual says that positions stay. An excuse
then lasts for the rest of the run, in all of the phone's channels. The manual's table of damage, for its part,
omits that one bad byte past the mark cuts the log.

The audit's README lists what it leaves out, including three holders for a confirmation, order after unread
messages, damaged records and retention. These parts of `docs/promises.md` are neither checked nor on that list:

- A search takes 27 s or more, and a member that is alone or catching up reports nothing missing.
- What depends on a missing message can be inspected.
- Messages that do not fit in memory are counted.
- History that a member skips by joining from now shows in its status, and skipped new messages are counted.
