# An attach pushed old history as news

- **Found by** a model acting as tester, as a lead, at bd7c819.
- **How it showed** (scripted). A member that attached and subscribed at once got two pushes of messages that it had long had.
- **Cause.** Age goes by arrival at a keeper. An author's date cannot stand in, since a message may be written offline.
- **Fix.** A first subscription names the device's heads. A message that is no higher waits until the keeper has those, and is not pushed if the keeper has nothing else.
- **Test.** `TestAnAttachPushesNoOldHistory`. Its script showed the two pushes before the fix.
- **Cost.** Such a push may wait 20 s. History that takes longer to copy is still pushed.
