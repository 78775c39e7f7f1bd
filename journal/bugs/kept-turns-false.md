# "Kept" turned false again

- **Found by** a model acting as tester, at bd7c819.
- **How it showed.** It did so once the keepers passed a later gap, after a kill just after a sleep, and for a regained message after a restart (real, 3 of 3 runs each).
- **Cause.** The settings held one span of heights under the present mark, and were written at most every 2 s.
- **Fix.** They hold up to 257 spans, and 256 of the member's messages that are in none. A sleep has them written at once.
- **Tests.** `TestAMessageStaysKeptOnceTheKeepersPassALaterGap`, `TestKeptIsStoredWhenThePhoneSleeps` and `TestARegainedMessageStaysKeptOverARestart` fail without the fix. `keepers/kept_stays_kept_after_gap`, `keepers/kept_stays_kept` and `keepers/recovered_message_is_kept` pass (real).
- **Cost.** New optional fields in the settings. A kill while awake can still undo the last 2 s, as documented.
