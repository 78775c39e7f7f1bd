# An attach pushed old history as news

- **Found by** a model acting as tester, as a lead, at bd7c819.
- **How it showed** (scripted). A member that attached and subscribed at once got two pushes of messages that it had long had.
- **Cause.** Age goes by arrival at a keeper. An author's date cannot stand in, since a message may be written offline.
- **Fix.** A first subscription names the device's heads. A message that is no higher waits until the keeper has those, and is not pushed if the keeper has nothing else.
- **Test.** `TestAnAttachPushesNoOldHistory`. Its script showed the two pushes before the fix.
- **Cost.** Such a push may wait 20 s. History that takes longer to copy is still pushed.

## Three more ways

`pushes/attach_pushes_no_known_history` failed once at aa13b6f9. With six copies of it on one core, it failed in all 11 runs whose results we read (real).

- **A wrong guess** was that copying had outlasted the 20 s. That is a real way, and gave 73 pushes on a simulated uplink of 25 KB/s, so the 20 s now count from the log's last growth. But a trace of the real runs showed 9 to 13 s left at every push.
- **The cause there.** Each keeper had one more head than the phone: a bundle with no new message in it. The rule compared heads, so it took that for news.
- **Fix.** The keeper walks down from all its heads, and pushes only if some message is under none of the device's. Comparing places in the log would be cheaper, but misses a message that was written offline and logged early.
- **The third way** was [a change of fleet](returning-fleet-pushes-by-old-table.md).
- **Tests.** `TestHistoryThatIsSlowToReachTheKeepersIsNotPushed` and `TestABundleOfOldMessagesIsNotPushedButConcurrentNewsIs`, both seen to fail.
- **Cost.** A walk reads up to 16,384 bundles, once for all devices with the same heads. Past that, the keeper pushes.
