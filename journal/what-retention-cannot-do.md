# Can retention spare the last copy, and erase every copy of a text?

Models acting as testers found both at earlier releases. We looked for a fix to each, and changed no code. Both are open, and fail on real nodes:
`limit_deletes_last_copy.py` and `trimmed_text_in_kept_bundle.py` in `cases/bugs`. In the second, 10 of 519 trimmed texts stayed (one run).

## The only other holder trims a confirmed message

It has [a file of its own](bug-limit-deletes-last-copy.md).

## Trimmed text in other places

| Where | Why it stays |
| --- | --- |
| A later bundle that repeats the message | The bundle is signed, and its ID is a hash of its content. This member's messages cite it, so it must be able to serve it, and no member can parse it with a text left out. Trimming it early would delete the younger entries before it. It goes when it reaches the limit itself. |
| The outbox, while the message is unconfirmed | That may be the only copy of a saved message |
| Blocks of deleted files | Flash storage and copy-on-write file systems put an overwrite elsewhere, so zeros would erase nothing there. Encrypt the volume. |

We first wrote that a bundle with a text erased could not be verified. That is wrong: its hash takes each payload's own hash in its place. So the first row has a cure, which is not built.
A record would keep only the hash of a repeated payload, and the wire would need a form of bundle like that, taken only by a member that has had the message or has given it up.
That changes both formats. Erasing on disk alone would swap the leak for a gap, since a member that lacks the bundle could get it from nobody who trims.
