# What proves a member's success

**The problem.** Several calls reported what they had tried. Neither silence nor a timer is proof. A model read each call of the Go API that reports success, down to the
engine's answer. HTTP and `mobile` pass those results on.

| Call | What proves it | When a timer ends first |
| --- | --- | --- |
| `Send`, `Submit` | The sync of its commit. A retry also says whether the message is void. | `ErrBusy` |
| `State`, `WaitConfirmed`, the page's ✓✓ | Receipts, and the present verdict | Fewer receipts do, but never none |
| `Kept`, `WaitKept`, `until=kept`, ✓✓✓ | Two keepers' receipts | An error, or the plain state |
| `Sync`, `SyncBy` | Answers to this call's question, from two keepers or the neighbours | `ErrNotSynced`, or `ByNobody` if neighbours answered and none could vouch |
| `Node.Sync` | That, in each channel that is awake. With no such channel it claims nothing. | The same |
| `AttachFleet`, `Subscribe` | Two keepers' answers | `ErrNoKeepers` |
| `Create`, `Join`, `Pause`, `Resume`, `GiveUp`, `SetDiskBudget`, `ForgetLeft`, `Discard`, a channel's `SetIntroducers`, `Admin.Invite` | The write. They claim nothing of others. | What keepers have yet to hear stays owed |
| `Leave` | The stored departure, or the deletion | `NodeStatus.Leaving` lists it |
| `SetRole`, `Revoke`, `Redact` | The write, and a check of the result. A lowering first needs a sync, and one by keepers then needs two of them to store it. | `ErrPartial` or `ErrNotSynced`. Otherwise the records count in `Status.Owed`. |
| `Backup`, `skein backup` | The end of the archive, and the file's sync. A reply that is cut short is aborted. | An error |
| `SendEphemeral`, `Wake`, `Sleep`, `SetProxy` | Nothing, and they promise no delivery | |
| `/healthz` | The node is open and has no disk error | |
| A piped chat's exit 0 | Nothing is owed or missing, and none of its lines is void | Exit 1 |

**Found.** A moderator's call succeeded if its records had turned void during its wait, or if the channel ended before keepers had them. Two ways to back up lacked a sync.
[All are fixed](bugs/more-small-faults-of-clients.md).

**Kept.** `Redact` and `Admin.Invite` work offline, so they succeed for a moderator that has yet to hear of its demotion. They are then void like its messages.
