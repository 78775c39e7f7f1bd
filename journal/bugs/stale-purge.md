# A waking phone's purge banned nobody

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** The call got 204, and the spammer wrote on (real).
- **Cause.** Its ban was the very record that another device had signed and lifted, or did not name a demotion. Nothing looked at the role afterwards.
- **Fix.** A purge drafts again after its Sync. A ban that is signed unsynced lists a random ID.
- **Tests.** `TestACallHasItsEffectAndHarmsNobodyElse`, `TestABanFromANodeThatIsBehindIsNotTheOneThatWasLifted`; case `redaction/stale_purge_bans_or_fails`.
- **Cost.** Each repeat with `Keep` stores its list again.
