# A newcomer's `GiveUp` counted as trimming

- **Found by** a model acting as tester, at 027ec258 (`cases/gaps/newcomers_giving_up_does_not_spread.py`).
- **How it showed** (real). Bob had joined from now, and gave up a half-sent photo of an author who was behind. Dan, who kept 30 days, then gave it up by himself.
- **Cause.** Of any gap under its start, a member said that it had forgotten it.
- **Fix.** If nobody seemed to have had it, the member says that its app has passed it, at any height.
- **Test.** Seen to fail before: `TestAGiveUpUnderTheStartIsNotToldAsTrimming`.
