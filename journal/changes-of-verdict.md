# How does an app learn that a verdict has changed?

## The problem

In an [owned channel](owned-channels.md) a ban can overtake a message that the app has stored. The app must hear of that across its own crashes, and in order with its reads.

## Options

| Option | Why not |
| --- | --- |
| A second feed with its own position | Two readers race: the change is handled, and then the message is stored with its old verdict |
| An entry in the store's log | Each record there is a bundle that a neighbour can give back. Mending, heads, indexes and trimming would all need a second kind. |
| A third field in `Position` | Apps store the two fields, or the text |
| **An entry that only readers see** | Chosen |

A change is stored with the records, together with the log's durable end. That end moves only when a commit finishes, and the same commit
stores the change, so no reader has to be held back. Its position has that index, and a random tag for a hash. The store knows nothing of it.

## What the drawn seeds found

The simulator's app stores verdicts, and judges again only what a change names. In the first 1,000 seeds that gave three faults, all in this design:

| Wrong guess | What happened | Now |
| --- | --- | --- |
| A reader at the log's start has missed the changes before it | Retention had trimmed up to a reader that had kept up, so it got them all again (seed 3) | `Start` is a position of its own |
| A write that fails stores nothing | It reached the disk, the log and its reader moved on, and the power failed. The change came back behind the reader (seed 599). | A later entry confirms each change. One that lacks it is told again. |
| A neighbour's ban can hide messages before it is stored | On a failing disk an app read a message as void, and was killed. The ban's only other holder was wiped, so no change ever brought the message back (seed 101325). | Verdicts go by stored records. On a full disk a ban still ends the links at once, but hides what is in the log only later. |
| So verdicts can go by all stored records | A moderator's own redaction was stored while its demotion, which had overtaken it, was not. It counted for a moment, and no change said when it lapsed (seed 307649). | Verdicts go by the records as of the last stored change |
| A member can write under a grant as soon as it has heard of it | It crashed with the messages saved and the grant not, and the grant's signer was wiped. Nobody could ever take those messages (seed 208566). | It goes on under its old pass until the grant is stored |
| A change's hash can be the entry's, mixed with the tag | Telling the two apart took a read of the log, which may fail. This was seen in reading the code, while looking for the cause of another fault. | The change stores the entry's position |

So a change comes once, except that a crash in the few milliseconds after its write repeats it under a new position. Judging twice does no harm.
