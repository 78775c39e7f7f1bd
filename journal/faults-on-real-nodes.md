# What did the cases on real nodes still find?

The third [independent check](independent-check-3.md) left four faults untraced, and three cases failed now and then. We had taken most of that for chance.
Each had a cause in the product. Stories that copied the real runs' faults and drew their timing showed three of them within minutes, where thousands of drawn seeds had not.

## A recovery that never ended

| Cause | Change | Gain by itself |
| --- | --- | --- |
| A wipe, or a restart after a recovery, gives a phone a new ID. The old one stayed among the known members, and introducers went on naming it. The recovery waited for it, and each dial replaced the link to the new one. | A member is forgotten once another answers at its address | Seven trimming members, wiped and copied back under load: 9 of 40 seeds never ended, and then none of 380 (simulated) |
| A neighbour that was behind never counted as compared. One with a full disk, or at a gap, kept a restored member mute for as long. | It counts once the log has its heads, and those of the asker's messages that it has parked | One story. The real run had waited for over 70 s. |
| While one neighbour was behind, a round of `Sync` needed another that was synced itself. Two members that had both restarted waited for each other. | It is waited for as long as an absent member: 10 s | That story failed on 47 of 60 further seeds, and then on none of 61 (simulated) |

Not dialling a taken address (d10ad40) had made the first worse, since the dial was what struck a lost neighbour off. For the second, we thought through two simpler rules.
Counting a neighbour that is behind after 27 s is a timer that can release a message out of order. Counting it once its top stands still fails, since members at one gap go on delivering each other's messages.
Without the parked messages, the story loses the restored author's last one.

The price of the first is a member that has only moved, and whose address another now has. A member that gets a new ID and a new address together is still waited for until `GiveUp`.
Keeping the ID across a recovery would cure that, but two running copies of one folder would then share it for good. Not built.

The old link to a wiped phone also lived on for seconds, with its receipts, so two phones could make a quorum of three. A new link from its address now ends it.

One recovery also ended too soon. A backup that was made during a recovery resumed that one, with its old answers, and took sends after 5 s with nobody in reach. Such a copy now starts afresh.

## Giving up

| Symptom | Cause | Change | Gain by itself |
| --- | --- | --- | --- |
| After a full disk, `GiveUp` released nothing | The failed commit dropped all that was parked. The neighbours trimmed it meanwhile, so there was a new gap. | Only a cut of the log drops it | 8 of 12 stories with a stream failed, and then none (simulated) |
| Members that keep 60 KB got up to 129 messages late and out of order | They had them parked all along, held back as a late branch while the gap above them was given up | Late bundles are released first | 7 of 48 seeds, and then none (simulated) |
| A member from now got history of two seconds before its start, late | Its source listed the last 512 IDs only as far as its small log went | The record of trimmed IDs fills the list | One story. It was the cause in 2 of 12 real runs. |

A member from now still gets history, marked late, when a newcomer writes while it catches up. That message cites old bundles, which must be fetched to be known for old, and what is fetched is delivered.
To keep them out would be to let a neighbour's cut decide. So a checker that ignores the mark fails such a run.
In 2 of 36 real runs with 60 KB limits, both on an overloaded machine, one old message also came late at a wiped member just after it had given up. We did not find out who had held it.

## Upgrading from format 1

- **Skipped history had no report.** That version raised its floor over what the neighbours had trimmed, and stored no gap. The first start now reports what the log cites under that floor and never had.
  What the member has since trimmed past leaves no trace. Fetching the history late was not built: the old version had told its app that it would not come.
- **Unsent messages were discarded.** That version trimmed what they cite. The new one took this for damage, and a retention limit then gave the cites up, and the messages with them.
  A cite under the horizon is no longer a loss, and only the app's `GiveUp` discards a saved message. The second fault needed no upgrade: a lost log, and neighbours with short memories, did the same.

## Two races that the product made wider

| Case | What it does | Cause | Before, and after (real) |
| --- | --- | --- | --- |
| A folder is deleted | Removes it just after the first `Send` | The settings were being rewritten then, to say that the folder has sent | 31 of 60 removals failed, and then none |
| An answer reaches a member from now | Reads its log about 4 ms after `Send` | A newcomer's listing and a train had used up the author's allowance, so the answer waited for 50 to 90 ms | 6 of 16 failed, and then none of 28. At ee477e0, 3 of 16. |

We first blamed the carrier's gap for the second, but three members have no carrier. First copies now go on credit while they are few.
With no bound on the links, the story of shared queues failed on 8 of 34 seeds against 3, so only small channels do that. The case is still a race, and a busy machine can lose it.

## Still open: a reader on a thin downlink

A reader with 0.3 Mbit/s follows a stream of 0.1, and should never be 10 s behind. On real nodes, twenty runs at a time, it was in 2 of 12 runs at c643660, 5 at 1165cec, 3 at f442703 and 6 at 953a4c8.
Taking back 6a4f859 left 6 of 12. Those counts are too few to show a regression. Nothing was lost, and the worst wait in any run was 28 s.

Its downlink is full in every run, and it is over 2 s behind even in a good one. In two bad runs that we traced, it fell further behind mostly while its status called the channel not busy, and then delivered about half of the stream.
What fills the link then was not traced on real nodes.

Counting what its neighbours queue for it, in the simulator with no delay, shows a loop. Its downlink drops packets, it takes that for a radio's loss, and orders more parity and spares: 75 to 140 kB/s for a stream of 13.
Capping the loss that it goes by, while all its links show a queue, cut that to about 30 kB/s there. On real nodes it still failed 5 of 12 runs, with a cap of 5% or 20%, so that was not kept.

A search for a commit found none. Seven commits between c643660 and 797c7bb failed 0 to 4 of 16-18 runs each. The final code failed 6 of 10, 13 of 24 and 4 of 22 in three batches. In the last of those,
taking back either of the two later changes to pacing and loss gave 5 and 6 of 22. So the batches differ more than the commits do.
