# A keeper's status could outgrow the longest answer

- **Found by** a tester, which was a model, by reading.
- **How it showed.** With 20,000 accounts the status has 1.27 MB, and a session carries 1 MiB (package test; no real fleet of that size was run). Every `fleet` command reads that status.
- **Cause.** Each answer to the operator listed every account.
- **Fix.** A request says how many bytes of accounts it wants, and after which name. Commands ask for none, and `--json` then reads them in pages of 64 KiB.
  An earlier keeper ignores those fields and sends all. An earlier command gets as many as fit, which is where it used to fail.
- **Cost.** `--json` takes a further call for each keeper and page. The pages are not one snapshot.
- **Tests.** `TestAnyNumberOfAccountsFitsInTheAnswersToAnOperator` fails without the cut. `TestEachKeepersAccountsAreReadOnlyOnRequest` covers the operator's end.
