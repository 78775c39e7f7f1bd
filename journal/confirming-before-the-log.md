# When is the message of an author that is far behind confirmed?

## The problem

A phone woke an hour behind in a busy channel, and sent a message. The other members read it within 0.15 s, but `WaitConfirmed` and `WaitKept` took 176, 196 and 239 s
(real, at aa13b6f9). Under overload the p99 of a confirmation was 41-57 s.

The outbox confirmed a message only once the author's own log had it. In a busy channel a message comes back to its author inside a bundle, and that bundle
waits for everything that it cites, which is the whole backlog. An earlier fix had let `Kept` turn true ahead of the log, but only for a phone that leaves its messages to the keepers of a large channel. One that had
linked to neighbours got neither answer.

## The options

| Option | Result |
| --- | --- |
| Remove the message from the outbox on two keepers' receipts | Wrong. Until the log has it, the outbox is the only thing that makes the next message cite it. A follow-up could overtake its question. |
| Put the message straight into the author's log | Correct and small, and it is what small channels do. In a large one, the message then stands far under the bundles that hold it, and other members that are behind fetch such messages one by one ([sleepers-in-a-jam](sleepers-in-a-jam.md)). It is kept for two cases, below. |
| A first trial: report "confirmed" whenever the stored spans of kept heights cover the message | The p99 under overload fell from 41-57 s to 1.8-7.7 s (real, two runs). But the spans are written up to 2 s later, and are erased if the fleet loses the channel. So a kill could take a confirmation back. The status still counted the message as unconfirmed. |
| **Store a flag, and keep the message in the outbox until the log has it** | Below |

## The design

A message with two keepers' receipts waits 150 ms for the log, and is then *confirmed early*. The app is told after the commit that stores that.
Without the wait, an author that is up to date would write its settings whenever the receipts beat its own copy of the bundle.

The settings name each run of such messages by its last ID. Heights alone would not do: if the outbox is lost and the settings are not, a new message can have the height of a confirmed one.

| Subject | What happens |
| --- | --- |
| `Status.Outbox`, `Owed`, `Outbox()` and `OutboxLimit` | They count only unconfirmed messages, as their documents say. |
| Showing it after a restart | The message is in neither the log nor `Outbox()`, so the user would think it lost. The new `Pending()` lists it. |
| Room in the outbox | Once 1,000 such messages or 1 MiB have gathered, they go straight into the log, so they cannot fill the outbox. |
| Leaving | They go straight into the log, so a leaver need not catch up. |
| `Discard`, then joining again | The folder keeps the last one's ID with its former heads, so its next message follows it. |
| A backup | The flag is in the settings, and a confirmation stays true of a restored copy. |
| A ban or mute | `State` gives `Void` first, as for any confirmed message. |
| The fleet loses the channel | `Kept` turns false and the message stays confirmed. It is deposited again once the channel has keepers. |
| A folder of aa13b6f9 | Its stored receipts name their last message, which serves as the flag. |

## What it gained

Real, `cases/confirmation/author_far_behind_is_confirmed.py`, on three cores of a shared machine. The author is 17,000-24,000 messages of 1 KB behind, on 4 Mbit/s with 15% loss each way and
a queue of up to 200 ms, with no further delay. It sends 30 messages, and each wait runs from before `Send` until the message is both kept and confirmed. Old and new ran side by side.

| Median (longest), s | aa13b6f9 | Now |
| --- | --- | --- |
| Linked to neighbours, three runs | Over 10 for most messages. None was confirmed at the kill. | **0.27 (0.41), 0.25 (0.32), 0.31 (0.58)** |
| On a visit to a small channel, two runs | 0.11 (0.23), 0.11 (0.28) | 0.15 (0.30), 0.12 (0.20) |

A wrong guess: the second row was meant to show the fault on a visit. It does not, because in a channel of under 100 members a visitor logs its own message at once.
A visit to a large channel is covered by the tests in `internal/proto/keeper/confirmearly_test.go`, in simulated time, and was not timed on real nodes. Neither was a channel under overload.

## What it costs

An author that is behind writes its settings once more for each batch of receipts. If damage destroys an outbox that held only messages which were confirmed early, `OutboxLost` stays 0. At first it counted them, and a tester's real node said that 3 were lost which the keepers had.
If the outbox also held an unconfirmed message, the count still includes the confirmed ones, because the note of the last send does not say how many there were.
