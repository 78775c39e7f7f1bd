# A returning server vouched without those who had joined meanwhile

- **Found by** a model acting as tester, at 330eb025 (`cases/sync/has_all_when_server_returns_to_newcomers.py`).
- **How it showed** (real). A server was cut off for 90 s, in which two members joined and confirmed a message. A phone that woke as it returned got a `Sync` by neighbours without that message.
- **Cause.** `Everyone` and `AbsentAmong` went by the roll, and ignored the introducer's roster.
- **Fix.** Both use [the leaver's rule](../who-else-is-there.md).
- **Tests,** seen to fail before: `TestNobodyVouchesPastNewcomersThatOnlyTheIntroducerNames`, `TestASilentIntroducerHoldsASyncUpBrieflyAndVouchesForNothing`.
- **Cost.** A `Sync` that all members answer, none of them a witness, also asks each introducer. If none answers, it takes 2 s more and is by `nobody`.
