# A second device's messages crowded out a folder's last keys

- **Found by** a model acting as tester, on real nodes. Looking for the same mistake showed it in retention too.
- **How it showed.** A phone sends one message, and a laptop with the same key then 32,000. The phone leaves, joins again from now and retries. The text was posted twice, in 3 of 3 runs. A phone that trims lost the key without leaving (store test).
- **Cause.** The other device's messages have rows in the same key tables. Both `KeepKeys` and the expiry of tables counted rows where the promise counts the folder's own keys.
- **Fix.** `lastRows` picks the last own keys from all tables, for both. Before a table expires, those of them that it holds go back to the outbox, and the table stays until that is synced.
- **Once more.** A tester of that fix found the same count where one departure's keys are joined to an earlier one's: twelve rejoins beside a busy laptop pushed out the phone's only key. The two kinds of row now have a bound each, so the file can reach twice the size (`TestAnotherDevicesMessagesDoNotCrowdOutKeysOfEarlierMemberships`, seen to fail; case `retries/keys_outlast_many_rejoins`).
- **Weighed.** Keeping any table that has a needed key could keep 10,000 tables of 0.5 MB. Separate tables for the two kinds break the rule by which a merged table replaces a range of numbers.
- **Cost.** Leaving reads every key table, at 68 bytes a key. So does each expiry of a table, in a folder that has seen its key write elsewhere.
- **Test.** `TestAnotherDevicesMessagesDoNotCrowdOutKeptKeys` and `TestAnotherDevicesMessagesDoNotExpireTheLastKeys` failed without the fix. The case `devices/keys_outlast_busy_twin` passes.
