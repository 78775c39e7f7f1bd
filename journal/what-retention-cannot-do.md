# Can retention spare the last copy, and erase every copy of a text?

Models acting as testers found both at earlier releases. We looked for a fix to each, and changed no code. Both are open, and fail on real nodes:
`limit_deletes_last_copy.py` and `trimmed_text_in_kept_bundle.py` in `cases/bugs`. In the second, 10 of 519 trimmed texts stayed (one run).

## The only other holder trims a confirmed message

An author gets its one receipt from a member with a limit, and dies. The member trims the message before a keeper comes back, and the keeper reports it missing.

From the author's death on, one disk has the message, and its owner has asked for it to be deleted by a certain age or size. No member that could take it is online before then. So either the limit breaks or the message goes, whatever the protocol is.

| Option | Verdict |
| --- | --- |
| Trim only what a keeper has acknowledged | One phone that stays off fills every other disk, and keeps expired text for good |
| Count no receipt from a member with a limit | The message is lost all the same, and only its label changes. A channel in which all have limits would confirm nothing, and refuse sends once the outboxes are full. |
| Ask every known member before confirming on fewer than three receipts | Already so, for 10 s. It helps whenever a keeper is in reach. |

While the author's disk lives and has no limit, it serves the message when it is back. The loss is reported, and an always-on member with no limit prevents it.

## Trimmed text in other places

| Where | Why it stays |
| --- | --- |
| A later bundle that repeats the message | The bundle is signed, and its ID is a hash of its content. With the text zeroed nobody could verify it, and this member's messages cite it, so it must be able to serve it. Trimming it early would delete the younger entries before it. It goes when it reaches the limit itself. |
| The outbox, while the message is unconfirmed | That may be the only copy of a saved message |
| Blocks of deleted files | Flash storage and copy-on-write file systems put an overwrite elsewhere, so zeros would erase nothing there. Encrypt the volume. |
