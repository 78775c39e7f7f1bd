# Can retention spare the last copy, and erase every copy of a text?

Models acting as testers found both at earlier releases. We looked for a fix to each, and changed no code. Both are open, and fail on real nodes:
`limit_deletes_last_copy.py` and `trimmed_text_in_kept_bundle.py` in `cases/bugs`. In the second, 10 of 519 trimmed texts stayed (one run).

## The only other holder trims a confirmed message

It has [a file of its own](bug-limit-deletes-last-copy.md).

## Trimmed text in other places

| Where | Why it stays |
| --- | --- |
| A later bundle that repeats the message | The bundle is signed, and its ID is a hash of its content. With the text zeroed nobody could verify it, and this member's messages cite it, so it must be able to serve it. Trimming it early would delete the younger entries before it. It goes when it reaches the limit itself. |
| The outbox, while the message is unconfirmed | That may be the only copy of a saved message |
| Blocks of deleted files | Flash storage and copy-on-write file systems put an overwrite elsewhere, so zeros would erase nothing there. Encrypt the volume. |
