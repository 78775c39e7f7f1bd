# A reader stalled at a gap for good

- **Found by** [a real run](../real-machines-with-the-feed.md) of 57,000 phones. One got the busy channel up to message 9,940, and nothing more in three minutes. Another waited there for two.
- **Cause.** A keeper had just returned, so holders had logged some bundles in different orders, and a reader that changed holders there found a gap. Unless its last record is a packed bundle,
  it then asks for a walk, and the holder sends nothing until that has ended. A walk parses 64 KB every 10 ms, and a channel's walks take turns. If the lacking bundle has a sleeper's old cite, the walk
  goes through the whole log to prove that the reader has it: about 2.8 s for that run's 18 MB. But a reader of slices leaves a holder that is silent for 2 s, and the next holder begins the walk anew. The keepers took turns at that for ever.
- **Fix.** After 250 ms the holder sends the wanted IDs ahead of their walk, so each request gets the reader further. From then on the walk also ends once all that may be lacking lies over 256 heights further down.
  If that leaves a gap, the reader asks again. And the reader doubles its patience each time a slice's holder has been silent, up to about a minute.
- **Tests.** `TestAGapIsFilledThoughItsWalkWouldOutlastTheReadersPatience` and `TestALongBranchIsWaitedForAndComesAboutOnce`. Before the fix, neither reader had gone on after ten minutes.

The real run kept nothing of the phones' state, so the cause is inferred from a reproduction that fits it. We have not shown why those two phones did not get the bundle from neighbours.
A member that has once been strained puts off its links for up to five minutes while its reader is behind, which would explain it. A run now [describes its laggards](../../docs/lab.md).

## How it was found

The first guesses were wrong: parked bundles that nobody asks for, a stale partial bundle, and a stream that stops in the transport. Four simulated runs with many keeper kills showed no stall, since their logs were short enough to walk.
Reading the server for anything that takes time without sending led to the walk. With a walk's steps cut to a sixteenth, the simulator then showed it by itself.

| Simulated: 700 phones, 97% asleep, four keeper kills, short steps | Before | After |
| --- | --- | --- |
| Phones that were awake and behind, and got nothing for 10 s; seeds 1 and 2 | 75 and 8 | 0 and 0 |
| The longest such stall | 58 s | None |

## What each change gains

These are scripted worlds with a log of 20 MB, helpers, and busy keepers at first.

| Design | One message with an old cite | A branch of 15 MB |
| --- | --- | --- |
| Before | Never | Never |
| [End every walk after 250 ms](../patches/end-every-walk.patch) | Under 3 s | 106 s. Each walk spent its time on what the reader has, and brought one bundle. |
| Send the wanted IDs ahead, and end a walk only before a long jump | Under 3 s | 472 s, a bundle for each holder's 2 s |
| That, and the reader's patience doubles | Under 3 s | 31 s, or 4.4 s if the keepers are not busy |

## Are there other stalls?

We drew about 3,900 scripted worlds, with side branches in different orders, short steps, loss, thin lines, slow checks of signatures, a keeper that dies, and helpers that are slow, behind or vanish. Every reader ended its look.
In 16 a reader got nothing for 8 to 23 s. In the two that we read, slow helpers of later slices had all the room, and the first slice had no holder.
[Always giving that one room](../patches/first-slice-always-has-room.patch) took such worlds from 14 to 12 in 3,600, and the total time down by 0.5%, so it is not applied.
