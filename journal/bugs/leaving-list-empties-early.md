# A channel left the list of departures before its log was deleted

- **Found by** a model reading the code, at aa13b6f9.
- **How it showed** (real node, with a held disk). `NodeStatus.Leaving` was empty while all the channel's files were whole. An app that then stopped its node left the copy on disk until the next start.
- **Cause.** The list was made from the open channels, and a channel is closed before the commit that deletes it.
- **Fix.** The folder lists a deletion from when it is planned until it has finished, and the status includes it. So a channel that is discarded is listed for that moment too.
- **Test.** Seen to fail before: `TestAChannelIsListedAsLeavingUntilItsFilesAreDeleted`.
