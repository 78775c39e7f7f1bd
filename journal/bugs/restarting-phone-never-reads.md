# A phone that restarted often, beside members that trim quickly, never read again

- **Found by** a model acting as tester, in 2 of 2 runs, and once at ccc9f58 (real).
- **How it showed.** The neighbours keep 4 s. The phone is killed for 12 s and runs for 9 s. After 14 stays it had read nothing. From the 7th on it gave up one gap in nearly each, and each absence added one.
- **Cause.** The gaps of earlier stays open again at each start, most likely since their searches still stand at the neighbours. The oldest was the first to have waited 27 s, and giving it up cleared the time spent at trimmed gaps. So the newest, which alone held up messages, never got the short search of a member that is outrun.
- **Fix.** A give-up clears that time only if it reaches the last ID that the time was spent on.
- **Tests.** `TestShortRunsGetPastTheNewestGapWhileOlderOnesAreGivenUp` fails without the fix. Case `short_wakes/restarting_phone_passes_trimmed_history`.
- **Cost.** A member that is interrupted between two gaps of one absence searches for the higher for 3 s only, as it already did if the lower was still open.
