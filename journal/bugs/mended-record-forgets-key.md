# A key was never found again if its record was damaged at the search

- **Found by** a model acting as tester, on real nodes, first by unpacking a backup over a folder that was not empty.
- **How it showed.** With both outbox files lost and one bad byte in a sealed record, a retry posted twice after the record had been mended.
- **Cause.** The search of the log for lost keys passes over damaged records. An appended record is listed as it comes, and a mended one was not.
- **Fix.** `Mend` lists the record's messages as `Append` does.
- **Cost.** A key row for each own message that is mended.
- **Test.** `TestKeyOfALostOutboxIsFoundOnceItsRecordIsMended` failed before the fix. The case `retries/key_outlasts_repair_of_its_record` passes.
