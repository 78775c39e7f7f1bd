# Who must wait for a message that was only half sent?

A long message is only offered, so its caption can overtake it. If the author then sleeps, a server parks the caption and finds the long one missing.
It named that ID in its answers, like a head, and so every member's `Sync` failed although their logs equalled the server's (`sync/works_beside_half_sent_message`, real, found by a model acting as tester).

Missing IDs were named for the sake of trimmed history: a member with no link to one that trimmed it would never learn of its gap. So an answer now names
a missing ID only if the search found that members have had it. The case passes (real), and so does `TestAHalfSentMessageHoldsUpOnlyThoseThatHaveItsSequel`.
Members that hold the caption still fail their own `Sync`, until the author returns or they give up, by hand or [after a time](giving-up-after-a-time.md).

## The author's half, not built

The author could hold a message back until some neighbour has its long predecessor. That breaks no promise, but we argued against it.

- It narrows the fault and does not end it. A short predecessor can be lost too, the one neighbour can die, and a carrier can die between two bundles.
- The author's answers name her saved messages. A neighbour that syncs while she is linked waits for the caption anyway.
- Every message after a long one would wait a round trip more.
- If she never returns, nobody learns that anything was lost. Now the server reports it, and can show the caption.
- Twelve cases reach their setting by letting a short message overtake a long one, and would need another way.

## Should those who hold the caption sync too?

A model acting as tester showed that one lost packet and a suspended phone are enough (`sync/lost_packet_fails_only_affected_member`). With ten phones that woke briefly, 15% loss and six messages a second, 3 of 129 syncs failed so (real).
We left it. The manual promises that `Sync` fails while a message is missing, and `sync/fails_while_message_is_missing` checks that in the same setting. Passing only the 30 s before the report would make `Sync`
succeed at 5 s and fail at 35 s, with nothing changed. The error says that messages wait, the log can be read all the same, and `GiveUpAfter` bounds it.

### Why no rule can let them

Bob holds the second line and has never seen the first. Ann has fallen silent, and nobody in reach has the first line.

1. Bob sees the same in both cases. One freezes Ann and the other kills her, but both are silence to him, and he cannot know the length of a message that he lacks. So a rule can go only by the time, and by what his search has found.
2. The brief forbids dropping anything silently, and the manual promises the report within about a minute. `sync/fails_while_message_is_missing` waits for it. So Bob may not forget the second line.
3. From the report on, that case demands that `Sync` fails. So `Sync` cannot succeed "for as long as Ann stays away", which is what `sync/lost_packet_fails_only_affected_member` calls right.
4. That leaves the time before the report, in which its script happens to call. A rule for that window would pass both scripts. But the manual has promised since a80de10 that `Sync` does not succeed once a message "has waited 3 s for an earlier one", and Bob's has waited 5 s.

So the case asks for the opposite of a released promise, by which an app may take a successful `Sync` to mean that nothing is held back. The failure is also no wrong answer: Bob lacks a message that he knows of, and the error says so.
Cay, who does not hold the second line, syncs (real, one run). So does a member whose `Sync` keepers end, since that goes by what is kept.

## Sending the predecessor again: built, and not kept

[The patch](half-sent-messages.patch) has an author publish her last message again beside the next, if it is unconfirmed, under 400 bytes and under 1 s old. A phone wrote two lines to a server
at 10-20% loss, and was then frozen. These are the seeds of 400 in which the server was left with the second line parked (simulated).

| Between the lines | Frozen after 20 ms | After 300 ms | After 1 s | With the patch |
| --- | --- | --- | --- | --- |
| 20 ms | 48 | 3 | 0 | 0 |
| 300 ms | 38 | 1 | 0 | 0 |
| 1 s, or 3 s | 0 | 0 | 0 | 0 |

It works because the two share a packet. Mean upload in `lab/rates` at 200 members rose by under 1% at every rate (one seed), but an author of three messages a second in a channel of four sent 7 to 14% more (five seeds).
At least two stories no longer reached their setting, since losing the first line then loses the second too. It does nothing for a long predecessor.

The table also shows how narrow the fault is: it takes two lines within a second, and a freeze within a second of the last. An app that stays up for one second after a send avoids it, so we left the protocol alone.
