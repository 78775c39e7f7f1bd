# Judging every pair

**Problem.** A run has up to 10^9 (message, member) pairs, and each delivery must be checked against everything that its
author had seen. On 1,000 machines only tens of kilobytes can come back from each. Sampling would miss the one
reordering that matters.

**Options.** Only the last was built; the others fell to arithmetic.

| Option | Why not |
| --- | --- |
| Judge each delivery as it happens | Whether a pair is live depends on the next 10 s, and on a catch-up that may be on another machine. It also needs state that all phones share, in a parallel simulator |
| Check only what the author learnt since its last send | In a channel of 20,000 most authors send once, so that is the whole history: up to 140 words a delivery |
| Carry the author's set in the payload | It changes the traffic that is being measured |
| Append to a log per phone, and judge afterwards | Chosen |

A log takes 1.3 bytes a delivery. Afterwards messages are numbered again, by when each first reached anyone. Then an
author's past is nearly always "all below some number, and a few more", and the check takes a few word operations.
Numbering by time of sending does not give that: a message written offline is a hole in everyone's set until its author
returns. Through a long partition no numbering helps, so there a past is kept as the change from the author's last one.

The logs are read three times, and each round's findings merge, so the logs stay on their machines.

**Measured** on made-up logs, on a shared AMD EPYC machine:

| | |
| --- | --- |
| Record and judge one delivery, one core (`go test ./lab/judge -run - -bench . -cpu 1`) | 76 ns, about 10 of them the benchmark's own |
| `kestrel.toml`, 384 million deliveries, 4 cores | 12 s |
| Findings of 400 of its phones, rounds 1 to 3 | 34 KB, 2 KB, 11 KB |

The aim was 20 ns. The profile is flat, and judging is a few seconds of a run of many minutes, so it was left.

**Checked** against a twin that keeps whole sets, on 150 random histories of a toy system that misbehaves under random
faults, both on one machine and split over three.

**Replies.** A reply is planned as a slot that fires when its author gets the message before it. Firing on whatever
arrives next after a Poisson time would lose replies at the end of a run, and most of them in a channel of two messages an hour.

## What a drawn seed checks besides the verdicts

| Subject | Must hold |
| --- | --- |
| Confirmation | Another disk would hold the message after a power loss. A message that another member has is confirmed in the end. |
| Retries | One device's retry is the same post, and another's is a post of its own. A key with another payload is refused. |
| `Sync` | The log has all that eight present neighbours had at the call. After 3 s, a new or stricken one may have been passed over. |
| Missing | A fault excuses a finding for 10 s, where scenario files allow 30. No member with a neighbour ends with parked messages and no report. |
| Last copies | Only a fault takes one, or apps that leave when no member that they have met stays and keeps everything. |
| From now | Nothing is history that was written 3 s after the member's first links came up, unless those were hit or lacked it. |
