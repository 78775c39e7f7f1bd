# Work that is not part of the product yet

Each patch here is unfinished, and has not had an independent check. It holds its own journal files. Delete a patch once its work has been merged.

| Patch | Holds | Applies to |
| --- | --- | --- |
| [feed-and-fronts.patch](feed-and-fronts.patch) | Reading a keeper's log from a position, the transfer under that, session resumption, and a keeper's front on each core | be935c71 |
| [attachments.patch](attachments.patch) | Encrypted files in the operator's object store | 4183f9db |
| [newcomers.patch](newcomers.patch) | [Joining in short wakes](../bugs/newcomers-wakes-never-add-up.md). The first patch builds on it. | This tree |
