# A first trim during a ban voided the trimmed posts

- **Found by** a model that read the code at bd7c819.
- **How it showed.** With a trim between the call's check and its scan, the ban succeeded, and old posts were void (real).
- **Cause.** The history was checked before the scan, which passes over what is trimmed.
- **Fix.** It is checked after the scan.
- **Tests.** `TestATrimDuringABanVoidsNothing`.
- **Cost.** None.
