# Whose word ends a Sync?

## The problem

Models acting as testers found three faults at a80de10, on real nodes.

| Case | What happened |
| --- | --- |
| `sync/woken_phones_do_not_vouch_for_each_other` | 140 phones woke together beside a server that was 2 s late. In two runs 18 and 25 synced without its message. |
| `sync/recovering_server_alone_ends_no_sync` | A phone synced without a confirmed message, beside a server that knew it had been restored |
| `sync/lone_server_answers_promptly` | A server took its last neighbour's goodbye for a loss of touch, so each `Sync` took 10 s |

The cause was one flag with two jobs. "A round has ended" let a member get on with its own work, and was also what it told its app and its neighbours.
A round ended on any answer if all former neighbours were linked, and on three answers after 3 s otherwise. The fooled phone then vouched for the next.

## The design

Rounds end as before, so recoveries, first joins and give-ups did not change. `reconcile/proof.go` then weighs the answers, and repeats the round while they leave a doubt.
[docs/protocol.md](../docs/protocol.md#sync) has the rules. Repeating also asks the same neighbours again, so one that has meanwhile heard from the server ends the wait.

| Option | Why not |
| --- | --- |
| Make each round wait for proof, as a first trial did | Two restored members would wait for each other, unless their rounds were exempt. Answers would be 10 s old when the wait ended. Not built again. |
| Waiting never makes a witness | A restarted server would never be one again while any member is absent, and each `Sync` would take 10 s for good. So 40 s in touch do. Argued. |
| Dial for a witness whenever there is a doubt | Built. Forty members of a new channel all dialled each other, and metered phones sent 38 to 56 kbit/s in place of 17 (simulated). Now only the app's `Sync` dials, and its 10 s count from its first call. |
| Repeat rounds for the status as for `Sync` | Built. A new channel of 60 has no witness, so all its members were in rounds when a jam began. Recovery from it took a median of 33 s in place of 14 (simulated, 5 seeds). No repeats in a lively channel gave 20 s, since rounds from just before the stream lingered. Now the status repeats them only among up to nine members that are all there: 13.5 s (10 seeds each). |
| "Everybody has answered" by the member's own roll | A phone that slept while a server joined would think so wrongly, and then vouch. So it exchanges rolls first. Argued. |
| Always count a recovering member towards "everybody" | The holder of what it has lost may have joined after the backup, while the asker slept. A story now plays that. |
| Never count it | Built. In a pair, the member that had everything failed its `Sync` for 40 s, and so did `restored_retry_duplicates` (real). Now it counts if the asker was a witness and has only lost links since. |
| A recovering neighbour vetoes the 10 s | One stuck phone would fail everybody's `Sync`. Argued. |
| Only the neighbour's own recovery ends the wait | Built. `skein chat --give-up` then hung for good beside a member whose damage nobody could mend. Now the asker's `GiveUp` ends it too. At first a new link undid that, in 1 run of 24. The link was dropped since the mesh had set a deadline in the past, which passed for a freeze. |
| Only a goodbye leaves a server a witness | Built. A model acting as tester killed the last phone now and then, and every `Sync` took 10 s for good (`sync/server_vouches_again_after_fault`, real). Silence cannot show who has gone. So it now counts against a server only if another that looks like one fell silent too: public, and linked for 40 s. |
| Any member outlasts a goodbye | A phone with no link cannot notice that it is cut off, and nobody may be able to dial it. Argued. |

Two details were needed. Eight phones that have answered must not use up the round's eight places, or the server's new link is never asked.
And a member that sleeps with no link must lose touch, since no link's end says so.

## Results

Real nodes, one run each: 0 of 140 phones were fooled and none failed; the phone beside the recovering server got a timeout, and synced once the holder was back; the lone server's syncs took 3.0 s.
`lab/sim/waking_test.go` and `reconcile/proof_test.go` hold the seeded tests.

## What it costs, and what is left

- Where no member stays online and one is absent, each `Sync` after a wake takes 10 s, unless a neighbour has been up for 40 s. It took 3 s with three neighbours.
- For 40 s after a lone server's restart, `Sync` takes 10 s.
- A member that was cut off, and not asleep, while a holder joined and the server was restored, takes the server for everybody.
- A server that does not advertise its address, and that no stranger has dialled, does not know that it is public, and still takes a goodbye for a loss of touch. One of ten seeds drew that.
- A lone server that was cut off vouches on its return, before phones that went on among themselves have reached it.
- A server that is out of reach for over 10 s is passed over. No bounded wait can tell it from a dead one.
