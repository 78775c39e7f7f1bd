# Can a member always write after what it has forgotten?

No. This entry checks that claim, and says what the system does in its place.

## The problem

Readers now recognise a retry, so a restore posts nothing twice. But a *new* message can still precede a forgotten one. Two known issues were of that kind: a holder that joined after the backup,
and the last leaver that joins again while another leaver has the log.

## The proof

A node is a function of its files, the packets that it gets and the time. Take two histories.

1. Ann makes a backup. Hal joins through her, and no other member hears of him. She sends A, which only Hal gets. He is switched off, and the backup is restored.
2. Ann makes a backup, and it is restored at the same moment as in the first.

Her files are the same in both, and so are those of every member in reach. So are her packets, until Hal returns, which may be after any time. In the second she must take a message B some time,
or no restore would ever end without `GiveUp`. So she takes B in the first too, and B cannot name A. Bob has the same packets in both as well, and must deliver B in the second. So he delivers it before A in the first.

The proof needs a holder of which nobody else has a trace. Each way round it removes that, at a price:

| Way out | What it breaks |
| --- | --- |
| The original gives a newcomer nothing until an older member has heard of it | A member whose older friends are off cannot be heard |
| The introducer keeps the names | It would need a disk, and a channel need not have one |
| Readers mark A `Late` | They cannot tell A from a concurrent message of another device with that key. And the order would still be wrong. |

So the order cannot be kept. The mark [was built later](bugs/forgotten-message-comes-unmarked.md): B says that it is its device's first since a loss, and each reader [marks what it may have overtaken](which-messages-are-late.md) `Late`.

## The last leaver was narrower than it looked

The argument had been that a leaver which holds the log looks like one that has deleted it. That is true only of a leaver that is free to delete. One with unconfirmed messages must wait for a member that stays,
and the test of the known issue had just such a leaver. Its roll now says so, in one bit, and a leaver that hears it counts that member among the holders of its heads.
`TestLastLeaverThatJoinsAgainWhileAnotherThatHasTheLogIsAway` had been an expected failure, and now passes (simulated).

- **A wrong guess.** Three copies of the farewell were taken to be enough to withdraw the bit after a `Discard`. But the goodbye can overtake all three and close the link, even with no loss, and the member then waited until `GiveUp`.
  The goodbye now withdraws it too: `TestLastLeaverThatJoinsAgainDoesNotWaitForAnotherThatHasDiscardedTheLog` fails without that.
- **Left.** A leaver that dies just before it deletes its copy looks like one whose farewell was lost. The proof above applies. To wait for every leaver without a farewell would stall most pairs that leave together, since the first to go gets none.

## The report

The member stores the height and date of its first message after a recovery. An older copy that wrote before it knew itself stores its last. A message under its key that enters the log afterwards, and is no higher or is dated earlier,
goes into `Status.Overtaken`. That costs one more write of the settings for each recovery.

| Option | Why not |
| --- | --- |
| Walk the graph, to see whether the message follows the new one | Exact, but it reads all that was written in between, in the middle of a delivery |
| Go by the folder's former marks | A backup does not know the marks that its original drew later, and a copy that runs beside its original would list every message |
| List every message under the key that was not saved here | A second device with that key would fill the list |

So a second device's message can be listed needlessly, and one that is higher and has no date is missed. `lab/sim/overtaken_test.go` has the unknown holder, `GiveUp`, a snapshot and the last leaver, and a log that is only fetched again.
Of 700 drawn seeds, 40 listed a message, and each of those had a rollback (simulated). The judge does not check the list, so how many it misses is not measured.

## The last leaver after a restore

The same kind of argument [holds](ids-and-origins.md#why-the-last-leaver-still-waits-after-a-restore) there: the original is dead, or only off and owed the log. One way out was looked for, which is that the restored folder speaks for its device when it leaves.
But a trial restore that leaves would then destroy the last copy of what the original is owed, as `TestLastLeaverKeepsItsCopyForAnOriginalThatWasOnlyOff` shows. So the copy stays, and `Leaving` says for how many members, and how many of those are replaced.
