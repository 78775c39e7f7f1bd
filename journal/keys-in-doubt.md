# A key is used, unused, or in doubt

Since format 5 [readers recognise a retry](posting-once.md), and only copies from earlier releases have doubts. This is the design before that.

Seven bugs of idempotency keys had one cause. Where a folder had no trace of a key it answered "unused", and posted a retry twice. Two fixes answered "used" on a likeness, and lost another device's send.

**The rule.** An earlier ID is returned only on proof. A likeness without proof refuses the send with `ErrKeyReused`, which names the message. And a folder keeps its proofs for as long as it can.

| The folder | Its proof |
| --- | --- |
| Has run all along | Its table of keys |
| Has left and joined again | The [keys that it kept](bugs/keys-not-known-again.md), or else the stamp |
| Is a copy from after the join | The stamp, under its own salt |
| Has met a copy of itself | The stamp, with its own [branch number](bugs/past-trial-spoils-retry.md) |
| Is a copy from [before the join](bugs/backup-before-join.md), or [joined in format 1](bugs/format1-devices-share-keys.md) and trims | None. A second device would look the same, so the key is in doubt. |

## What can be decided

A message with the folder's key that it does not remember is from a life that it has forgotten, or from another device. A folder is put back only between two runs, so the question is when the message was written, and by which disk.

| Evidence | Proves | Does not prove |
| --- | --- | --- |
| A whole stamp | The same idempotency key, in a copy of this folder | Which copy |
| A date in this run, on news to a member that had caught up | Another device wrote it, and the rest of its chain | Anything, if the date is earlier: a burst's dates lag |
| The message is being published | Another device is in use | That it is new: [it may have waited in an outbox](bugs/burst-hides-running-copy.md) |
| A link to a folder of the same lineage | Another device is in use | Which marks it will draw |
| A branch number in the stamp | Which of two copies that have met wrote it, under any mark | Anything about copies that have not met |

So a date makes a message another device's. Proof that a copy is in use makes the folder take a branch number, and puts later stamps without that number in doubt. With neither, a whole stamp is the folder's own.

**Clocks.** A wrong clock can turn a new send into a refusal, or a refusal into a second post. A rule that returned an ID on a date lost sends, and was taken out.

## What cannot be decided

In each row the two histories leave the same files and bring the same packets.

| One history | The other | The answer |
| --- | --- | --- |
| A restore, whose original is dead | A second device from a backup, whose original is off and has never run beside it | The ID, which the first is promised. The second loses a send with the same key and text. |
| The same, from a backup from before the join | The same | A refusal |
| A copy of format 1 whose log starts elsewhere than its original's did | A second device of format 1 that trims | A refusal. 366cc61 gave the ID, and lost the second device's send. |
| A stamp from before format 4 in a folder of format 1, under a mark that is not its own alone | Another such device's | A refusal, for the same reason |
| A retry [after `GiveUp`](bugs/retry-after-give-up.md), [from a plain copy that is alone](bugs/plain-copy-retries-alone.md), or from before the join with nobody in reach | A new key | It is sent |

## What format 5 still refuses

| The copy | Refuses a send with the text of |
| --- | --- |
| Is of a folder that joined in format 1 | A message of format 1. That shows nothing of its key, so the first unknown key is refused, for each of the last 256. |
| The same, or format 4 had seen it run beside another | A message of formats 2 to 4 with that key |
| Is a backup; or joined in format 1 and has a limit or had no history; or is of formats 1 to 3 and joins the channel after its upgrade | A message with that key that is dated before the copy's upgrade, or undated, unless its tag proves it the copy's own |
