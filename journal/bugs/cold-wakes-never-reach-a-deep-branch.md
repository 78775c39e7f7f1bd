# Cold wakes never reached the end of a deep branch

- **Found by** the simulator's drawn seeds 182 and 198 with `--brief`.
- **How it showed.** A phone whose own messages had raised the top of its log lacked 549 kept messages after 40 minutes of wakes of 1.5 to 3 s (simulated).
- **Cause.** The first pass began just under that top, so all of it was parked. A deeper pass followed only once the first had ended, and each stop lost what was parked.
- **Fix.** A pass that has lasted 500 ms, and has a gap under its first page, makes way for a deeper one. The member stores where to go on.
- **Tests.** `TestBriefWakesReachTheEndOfADeepBranch` fails without the fix.
- **Cost.** Up to six pages are fetched in vain. The settings are written twice a second while a catch-up works under the top of the log.
