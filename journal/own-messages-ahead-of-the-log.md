# A member's own message can be ahead of its log

## The problem

Older code assumed that the log holds whatever an own message cites, and that all of the outbox is unconfirmed. Previews ended the first, and early
confirmations the second. Testers found eight bugs from that in 0fe3b940, from a lost message to a leaver that filled its disk.

## The three states

A saved message is unconfirmed, or confirmed and not yet logged, or both confirmed and logged. `Outbox.After` and `Channel.Unconfirmed` included the second state
without saying so. `Outbox.List` now takes the states as an argument, and the other is called `InOutbox`. Each caller was then checked:

| Who asks | Means |
| --- | --- |
| Retention, a leaver, the note of the last message, damage to a recent record, whether a departure dropped messages | Only unconfirmed messages |
| What the next message cites, what a start resends, what the member can serve, `Pending`, the bound on memory | Confirmed ones too |
| The keys that outlast a departure | Only confirmed ones, logged or not |

The outbox's 16 MiB still count confirmed messages, since they are in memory. A member that writes that much during one catch-up gets `ErrFull`, and the error now says to sync or skip.
Past 1 MB it no longer parks such answers, which could only start a search.

## When a previewed head may go

The next message must follow all that was previewed, so a head may go only if later heads cover it.

| Option | Why not, or why |
| --- | --- |
| Drop a head once it is given up | The log may not yet have anything that follows it, so an answer could precede its question. |
| Drop it after any later look | Keepers that have lost the channel and were refilled name heads that do not follow it. A phone cannot tell: a view changes at every restart, and another member may have attached the fleet again. |
| Ask the keepers after the look whether they have had it | This was meant for a head that expired with nothing after it. That was a wrong guess: a look names trimmed heads too, so the member has or gives up that very head. The further round trip would have bought nothing. |
| **After a later look, drop the heads under `WholeFrom`** | Chosen. If the log is whole from a head's height on and still lacks it, the keepers' heads provably do not follow it, so it stays. Keepers' heads that the member has given up take the place of the dropped ones. |

One case is left in which a send may not follow a preview. The keepers lose the previewed message for good, and the member then also skips or gives up history above it.

A member that never syncs has no looks. For it, each page replaces the heads that its keeper has had, or has forgotten with all the others. The first version of that took any trimmed ID for covered.
A drawn seed showed that wrong within minutes: a trimmed side branch ends in a head that the reply leaves out.

The second version let a keeper take IDs for forgotten if all of them were under its watermark. A tester broke that with a question that was written offline, and a keeper that was cut off and never had it.
So the request now also names the top of the member's log, or of what its saved messages cite. The same tester showed that the latter was needed: see `TestARequestNamesAHighHeadThatASavedMessageCites`. A keeper that has forgotten that too has come thousands of messages past the earlier page. A pushed ID never passes for forgotten.

The heads that a page replaces stay in the settings until their next write, since a message that cites them may be in the same commit. They are marked as superseded in the page's own write.
At first they were not, to save a second write for each summary, and a restart then brought them back.
