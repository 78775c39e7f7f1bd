# A key table whose two files were gone was taken for none

- **Found by** a model acting as tester, on real nodes.
- **How it showed.** With both files of a table deleted, a retry posted twice although its message was in the log, and nothing was reported. With both files zeroed it did not.
- **Cause.** Tables were found only by listing the folder, and no file said which there should be.
- **Fix.** The outbox lists the tables whenever it is rewritten, which is when it gives up their keys. A listed table that is neither there, merged nor old enough to have expired is lost, so its keys are found again from the log.
- **Cost.** A few bytes a table, after the end of an entry that earlier builds read unchanged. A kill just after a bad copy of a table was replaced causes one needless search of the log.
- **Test.** `TestKeysOfATableWhoseFilesAreGoneAreFoundByTheirMessages` failed before the fix. The case `retries/key_outlasts_loss_of_key_table` passes.
