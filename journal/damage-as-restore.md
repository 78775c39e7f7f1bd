# Damage as a restore

## The problem

Real nodes at ee477e0 knew that they had lost something, and acted as if they had not.

| What was done to a node | What it did |
| --- | --- |
| Its log was cut short while the only holder of its last message was off | After 5 s it sent a new message, which a third member got first |
| It was restored from its own backup, and the app retried a send | It sent the message a second time |
| Both files of its outbox were deleted | Ten saved messages were gone, and the status said nothing |
| Two folders of format 1 with one key were upgraded | Both wrote under mark zero, and a member from now took a new message for history |
| It was wiped, and trimmed past an old position | It called that position trimmed, so the app read everything again |

Each kind of damage had a state of its own: doubted and condemned records, a shortened log, orphans, stranded and bypassed messages, postponed
remnants. Each ended by its own rule, and two of those rules were timers that released a message out of order.

## One state

All of them now start one recovery: a new mark, a cause in the status, and no new messages until the node's own are back or the app gives them up.
[recovery.md](../docs/recovery.md) has the rules.

**Comparing with the neighbours is not enough.** In the first case the node was up to date with the only member in reach. It must know the ID of its last
message, and wait for that like any gap. The outbox forgets an unkeyed message soon after it is confirmed, and may be what was lost.

| Where to keep that ID | |
| --- | --- |
| In the settings | Four more syncs in the commit of a send. Even once for each author that is too dear, since most messages of a peak are their author's first. Not built. |
| In the outbox, with its files made at `Join` | Says nothing if the store's whole folder goes, and costs every reader two files. Not built. |
| In a file beside the settings, written after the commit and never synced (chosen) | One small write for each commit with a send. After a power loss it may be older, which shows fewer losses and never a false one. |

**Nor is it always needed.** The first version waited for a comparison after every loss. A member that held the only copy of a history then stayed mute, because
its one neighbour was stuck behind the same gap and never finished a comparison. A node that has its last message now waits 5 s at most.

**A round that ends early proves little.** A restored node waited 27 s for an absent member, and then stopped waiting the moment that member linked, before
it had asked. The node now lists whom each round has compared with, and starts another for any neighbour that is not on the list.

**The wait of 27 s was a timer that released a message out of order.** A holder that stayed away for longer brought the old message after the new one, unmarked.

| For a node that does not know its last message | |
| --- | --- |
| Wait longer | Moves the fault, and keeps it |
| Mark the old message late | Readers that have given nothing up would see the mark, which the promises rule out. Not built. |
| Have the new chain disown the rest of the old one | Loses a confirmed message. Not built. |
| **Wait for every known member, or for `GiveUp`** | Kept. A member that has gone for good now costs the app a call. |

The members that have answered are stored, since phones are seldom online together. Over 48 members the rule is off: a node knows only a sample of such a channel, some of
that sample is always away, and so every app would call `GiveUp` blindly. An older plain copy, which used to wait for nobody, follows the same rule once it knows what it is.

**One file was the only witness.** With `log/ID` and `ID.sent` both deleted, a node took itself for one that had never sent. The end of its first join is no proof, since an
empty channel has no files either. So the settings now say that the folder has sent. They are written in the commit after the first send, so that send does not wait for them.

**A failure that was the case's own.** `partial_loss old:seg` once read the author's log before the author's last message was in it. With 250 ms added to each of the author's syncs (real nodes), it failed 3 runs
of 3, and each time the message was there 0.3 s later, in order. With no damage at all, a neighbour had the message before its author's log in 10 sends of 10. Publishing only after that second sync would delay every message.

**A new mark nearly lost the keys.** A stamp took in the mark, and a second restore from one backup knows nothing of the mark that the first drew. Trying a list of earlier
marks fails for that reason. Leaving the mark out would make two devices of one person share their keys. The stamp now takes in the folder's first mark, which is also what format 2 stored.

**Bypassing is gone, and an author now needs its app.** A node that had lost an unsent message used to pass over it by itself after half a minute. If a holder was only
away, that put the author's messages out of order. Now `Send` fails until `GiveUp`, and the story that expected otherwise calls it.

## What was to go, and stayed

The plan was to delete about 700 lines of the store. Each part below was switched off in turn at 11119ac, and the stories in `lab/sim/{mend,restore,disk}_test.go` were run (simulated).

| Part | Without it |
| --- | --- |
| The scan of the log for own messages, when the outbox is gone | A message that nobody else has is called confirmed, and its key is forgotten |
| Reading remnants | The only holder of a history loses all that follows one bad record. Folders of format 2 need the reader anyway. |
| Discarding what follows a message that nobody had | The author's next message waits at every reader, until each gives up too |
| The file with the last message's ID | A node whose outbox or whole store is deleted sends at once, and reports nothing |
| Publishing an older copy's first messages again | A member from now does not get all of them |

So the store did not shrink. Remnants lost their list of postponed bundles, and at first each file waited at its first gap. That held back bundles which did not depend on the gap,
so a second cursor now reads on past it, and starts again whenever the first moves.

The note of the last message also says how many the outbox held, and from which height. Those that the log does not give back are the count of what was lost. It used to be 1 for any number.

The stamp stayed as well. An HMAC in the nonce is the standard way, but the nonce has four free bytes, and exactly-once may not rest on a short hash. A longer one would
add about 16 bytes to each keyed message, and the old check would still be needed for messages of format 2. That was worked out, and not built.

A wrong guess: discarding a message seemed to be the end of it. But neighbours had it parked and sent it back, and a message that was given up is now delivered late. So the
settings list what was discarded. One window is left: a crash between the commit that gives up and the next one keeps those messages, and their readers must then give up too.

A second look, at 7,191 lines, removed about 40. The two cursors became one, which goes back to the first bundle that waited. Key tables are merged by sorting in memory, up to 18 MB, and not by streaming.
The aim of 4,500 is out of reach without giving up behaviour that a case demands. These were read again and left:

| Part | What needs it |
| --- | --- |
| Working out a bad head, and writing heads again after a mend | `storage_damage` flips any byte, or deletes a sealed log, and wants the same positions |
| The outbox's second copy of each entry, beside the spare | The spare is not synced, so a power loss and one bad byte would lose a saved message |
| `since`, `through` and strays | Outbox files that are older than the log, and a retry under a key after a restore |
| Repeating writes after a rewrite of the outbox | Sends go on during a commit. Writing the outbox only in commits would remove it, but is a rewrite of the part. Not built. |
| Overwriting text in remnants | Trimmed text must leave every file |

## Stale or trimmed

A position under the log's start could not be checked, since its record was gone. A tag for the whole log would show a wipe, but not a restore. A list of starts written at each start would cost
every channel two syncs whenever a phone wakes. Instead half of each record's chain is a tag drawn at the start, and the commit that trims notes the tags that go. A position's hash can be
inverted to its chain, so positions keep their form, and old ones stay valid.

## Settings in the commit

One packet of `Move` frames cost 528 syncs under the node's mutex. A change now holds at once and the next commit writes it, and a neighbour may move the introducers once in 300 ms.
The same packet costs under 20 (simulated). The price is that a call which cannot write returns an error although its change holds.

## Cutting in the commit

Cutting a log scans all of it and syncs several files, and did so under the node's mutex. It is now a task of a commit, and the channel drops packets and refuses sends meanwhile.
Giving up a record used to copy and truncate the file by code of its own. It now zeroes the record's head, and `Open` does the rest as for any such damage.
That showed a loss in `Open`: on a full disk it failed to copy the remnant, and cut the file all the same. It now leaves the file whole and takes no appends until there is room.

## Checks

Simulated: 600 seeds of `TestLossUnderLoadIsMendedOrReportedAndTheAuthorIsHeardAgain` pass (`-seeds 12000`). On real processes, the five faults at the top no longer occur, in one run each.
