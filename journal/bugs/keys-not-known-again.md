# A key came back only with its message, so a retry after joining again posted twice

- **Found by** models acting as testers, on real nodes.
- **How it showed.** A member left, joined again from now, and retried: every other member had the text twice. So it was if the [only holder was away](rejoin-beside-a-leaver.md) for the whole search.
- **Cause.** Leaving deleted the keys. A stamp gives one back only once its message is in the log, and in both cases that never happened.
- **Fix.** Leaving keeps the keys of the last 10,000 confirmed messages, which is as many as outlast retention, in the file that it keeps anyway. Later departures add to them.
  A row has the message's ID and two hashes under the idempotency key, so that nobody who lacks that key can test a guess at a deleted text.
  Keys of unconfirmed messages are not kept: nobody may have those, and their retry must be sent.
- **The same mistake elsewhere.** `Leave` forgot the key of `CreateOnce`, so after a `Join` its retry made a second channel. A hash of it is kept too. A channel that the key has created meanwhile goes first.
- **A gap in that fix,** found by another model acting as tester: keys that a restored folder knew only by their stamps were not kept. A key is now stored once a retry has proved it.
  The last 1,024 other such messages are kept by nonce and payload, which proves nothing, so their retries are [refused](../keys-in-doubt.md). `TestKeysThatARestoreHadLostOutlastLeaving` fails without it; case `retries/recovered_key_outlasts_leave`.
  That such a retry does not return the first ID is open: `TestRetryOfAKeyThatARestoreHadLostAfterJoiningAgainFromNow` is expected to fail.
- **Tests.** `TestKeysOutlastLeavingAlthoughTheirMessagesDoNotComeBack` and `TestKeyOfAChannelOutlastsLeavingAndJoiningIt` fail without it. `TestRetryOfAMessageThatWasDiscardedUnsentIsSent` and `TestKeptKeysAreThoseOfTheLastConfirmedMessages` guard it.
  Cases `retries/key_outlasts_rejoin_from_now`, `rejoining/waits_for_absent_leaver`.
- **Cost.** 320 bytes of disk for each key, so up to 3.2 MB for a channel that was left, outside the disk budget. Leaving reads the newest key tables, and sets the channel aside if it cannot.
- **Left.** After a join from now, a key is unknown if its message was unconfirmed at a `Discard`, or is older than those kept. `TestRetryOfAMessageThatHadSpreadUnconfirmedAtADiscard` shows the first, and is expected to fail.

**Fixed by [posting once](../posting-once.md).** A retry whose key is gone has the same tag, so readers mark it.
