# A member that joined from now got several old messages

- **Found by** a simulated story, and listed as a known issue.
- **How it showed.** After a burst of 30 messages, a newcomer from now got the last few and not just the newest.
- **Cause.** A start leaves out the last record of the neighbour's log, so that the newcomer has a head to cite. That bundle may hold many messages.
- **Fix.** The neighbour also names the earlier messages of that record as history. The newcomer logs the bundle without them, as it does with any message that it has had. That needs no change at the newcomer.
- **An older bug that this showed.** A member that had logged an abridged bundle, and given up the messages that it omits, never got those from a neighbour. The neighbour answered that they were inside the bundle, and the member had that. It now asks for them alone. `TestWhatWasGivenUpBesideANewcomerComesOnceItsHolderIsBack` fails without that. A member of an earlier release still has the bug, and can now also meet it beside a newcomer from now.
- **Test.** `TestMemberThatJoinsFromNowJustAfterABurstGetsOnlyItsEnd` was expected to fail, and now passes.
- **Cost.** Up to 255 more IDs travel with a newcomer's cut.
