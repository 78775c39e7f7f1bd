# What is owed

A node counted only messages as unsent. So a leave deleted a ban, a chat quit on a redaction, and a phone slept on a mute.

## The proof that others have a record

| Option | Result |
| --- | --- |
| Receipts by ID, as for messages | Not built. It needs a stored list of IDs, and older nodes would give none. |
| Equal digests in a tally | Not enough alone. They cover memory and not the disk, and differ for good once a member refuses a record over its signer's quota. |
| Digests, and one byte at the end of the tally | Taken. It says "still storing", or "I have stored all that I take of yours". bd7c819 skips the byte, and for its tallies equal digests do. |

The proof covers all of a node's records at once, so the settings store only a count. It also lets a leaver hand on records that others signed, of which it may hold the last copy.
Keepers needed no new word: a look already ends only once two have compared and stored.

## Who is enough

With keepers it takes two of them, since sleepers hear from nobody else. If they do not answer, or there are none, it takes three neighbours that are staying, or all of them, or after 2 s just one.
An Invite is not counted, since the invite's text carries it, and a chat would otherwise wait after each one.

## How long a call waits

`Sync` and a moderator's call wait up to 10 s, and not at all with nobody in reach. A call that signs offline still succeeds, and `Status.Owed` shows what is left.
