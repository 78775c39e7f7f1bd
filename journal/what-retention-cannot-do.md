# Can retention spare the last copy, and erase every copy of a text?

Models acting as testers found both at earlier releases.

## The only other holder trims a confirmed message

It has [a file of its own](bugs/limit-deletes-last-copy.md).

## Trimmed text in other places

| Where | Why it stays |
| --- | --- |
| A later bundle that repeats the message | It is signed and cited. [A fix](bugs/trimmed-text-in-kept-bundle.md) came with format 5. |
| The outbox, while the message is unconfirmed | That may be the only copy of a saved message |
| Blocks of deleted files | Flash storage and copy-on-write file systems put an overwrite elsewhere, so zeros would erase nothing there. Encrypt the volume. |

We first wrote that a bundle with a text erased could not be verified. That is wrong: its hash takes each payload's own hash in its place.
